"""A local cluster of real processes, with the means to kill, pause and restart each of them."""

import json
import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .binary import run_halograph
from .http_client import HttpResponse, send_request
from .processes import is_process_running, wait_until
from .run_directory import RunDirectory

TERMINAL_STATES = ("succeeded", "failed", "cancelled")
SUMMARY_FIELDS = ("state", "step", "saved_step", "generation", "workers", "recovery_count", "reason")


class LocalCluster:
    """Processes are named worker-N and coordinator-N, and machines machine-N.

    `flags` are further flags of `cluster up`, such as "--failure-timeout", 3.
    """

    def __init__(
        self,
        directory: Path,
        *flags: object,
        machines: int = 2,
        workers_per_machine: int = 1,
        coordinators: int = 1,
    ) -> None:
        self.directory = directory
        self.cluster_file = directory / "cluster.json"
        self.config: dict[str, Any] = {}
        # The entries of "processes" by name. "pid" follows restarts.
        self.processes: dict[str, dict[str, Any]] = {}
        self.token = ""
        self._flags = ["--machines", machines, "--workers-per-machine", workers_per_machine]
        self._flags += ["--coordinators", coordinators, *flags]
        self._restarted_processes: list[subprocess.Popen[bytes]] = []

    def start_cluster(self) -> None:
        run_halograph("cluster", "up", "--directory", self.directory, *self._flags)
        self.read_cluster_file()

    def read_cluster_file(self) -> None:
        self.config = json.loads(self.cluster_file.read_text())
        self.processes = {process["name"]: process for process in self.config["processes"]}
        self.token = Path(self.config["token_file"]).read_text().strip()

    def stop_cluster(self, *flags: object) -> None:
        if self.cluster_file.exists():
            run_halograph("cluster", "down", "--directory", self.directory, *flags)
        for process in self._restarted_processes:
            process.wait(timeout=60)

    def run_command(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs a client command against this cluster. The options are those of run_halograph."""
        return run_halograph(*arguments, "--cluster", self.cluster_file, **options)

    def send_request(self, method: str, path: str, **options: Any) -> HttpResponse:
        """Retries each coordinator until one answers with a status other than 503.

        The options are those of http_client.send_request; `token` defaults to the administrator's.
        """
        options = {"token": self.token, "timeout": 10, **options}

        def try_coordinators() -> HttpResponse | None:
            for url in self.config["coordinator_urls"]:
                try:
                    response = send_request(url, method, path, **options)
                except OSError:
                    continue
                if response.status != 503:
                    return response
            return None

        return wait_until(try_coordinators, f"a coordinator to answer {method} {path}")

    def get_json(self, path: str) -> Any:
        response = self.send_request("GET", path)
        assert response.status == 200, f"GET {path} returned {response.status}: {response.body!r}"
        return response.parse_json()

    def submit_job(self, dataset: object, workers: int, *flags: object) -> str:
        return self.run_command("submit", dataset, "--workers", workers, *flags).stdout.strip()

    def get_progress(self, job_id: str) -> Any:
        return self.get_json(f"/v1/jobs/{job_id}/progress")

    def wait_for_progress(
        self, job_id: str, is_reached: Callable[[Any], object], timeout: float = 120
    ) -> Any:
        """Returns the first progress that satisfies `is_reached`. Fails if the job ends before that."""
        progress = None

        def get_matching_progress() -> Any:
            nonlocal progress
            progress = self.get_progress(job_id)
            if is_reached(progress):
                return progress
            assert progress["state"] not in TERMINAL_STATES, f"the job ended too early: {progress}"
            return None

        try:
            return wait_until(get_matching_progress, f"job {job_id}", timeout)
        except TimeoutError as error:
            raise TimeoutError(f"{error}; its last progress was {progress}") from None

    def wait_for_saved_step(self, job_id: str, step: int = 1) -> Any:
        return self.wait_for_progress(job_id, lambda progress: (progress["saved_step"] or 0) >= step)

    def export_job(self, job_id: str, output_directory: Path, *flags: object) -> RunDirectory:
        self.run_command("export", job_id, "--output", output_directory, *flags)
        return RunDirectory(output_directory)

    def finish_job(self, job_id: str, output_directory: Path, *flags: object) -> RunDirectory:
        """Waits for the job to succeed and exports it."""
        self.run_command("wait", job_id)
        return self.export_job(job_id, output_directory, *flags)

    def get_process_names(self, role: str | None = None, machine: str | None = None) -> list[str]:
        return [
            name
            for name, process in self.processes.items()
            if role in (None, process["role"]) and machine in (None, process["machine"])
        ]

    def kill_process(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        """Returns once the process has ended."""
        pid = self.processes[name]["pid"]
        os.kill(pid, signal_number)
        wait_until(lambda: not is_process_running(pid), f"{name} to end")

    def pause_process(self, name: str) -> None:
        os.kill(self.processes[name]["pid"], signal.SIGSTOP)

    def resume_process(self, name: str) -> None:
        os.kill(self.processes[name]["pid"], signal.SIGCONT)

    def restart_process(self, name: str, **options: Any) -> None:
        """Runs the command of an ended process again. The options are those of subprocess.Popen."""
        with self.get_log_path(name).open("ab") as log:
            process = subprocess.Popen(
                self.processes[name]["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
            )
        self._restarted_processes.append(process)
        self.processes[name]["pid"] = process.pid

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def describe_jobs(self, job_count: int = 2, event_count: int = 12) -> str:
        """The last events and the progress of the latest jobs. It asks each coordinator only once."""

        def get_json(url: str, path: str) -> Any:
            response = send_request(url, "GET", path, token=self.token, timeout=3)
            if response.status != 200:
                raise ConnectionError(f"GET {url}{path} returned {response.status}")
            return response.parse_json()

        lines = []
        for url in self.config.get("coordinator_urls", []):
            try:
                for job in get_json(url, f"/v1/jobs?limit={job_count}")["jobs"]:
                    job_id = job["job_id"]
                    events = get_json(url, f"/v1/jobs/{job_id}/logs")["events"]
                    events = [event for event in events if not event["message"].startswith("saved step")]
                    lines += [
                        f"{job_id} event: {event['time']} {event['message']}"
                        for event in events[-event_count:]
                    ]
                    progress = get_json(url, f"/v1/jobs/{job_id}/progress")
                    summary = {name: progress[name] for name in SUMMARY_FIELDS}
                    lines += [f"{job_id} progress: {fields}" for fields in (summary, *progress["partitions"])]
                break
            except OSError as error:
                lines.append(f"{url} did not answer: {error}")
        return "\n".join(lines)

    def print_logs(self, line_count: int = 25) -> None:
        for path in sorted(self.directory.glob("logs/*.log"))[:12]:
            print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-line_count:], sep="\n")

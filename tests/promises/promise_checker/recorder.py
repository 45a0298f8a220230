"""Submits jobs, polls every coordinator about them from several clients, and records their results."""

import contextlib
import hashlib
import json
import shutil
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from .api_client import ApiClient, ClusterAccess
from .initial_state import encode_initial_state
from .records import RecordWriter

REFERENCE_SETTINGS = {"rebalance": False, "trace_rows": False, "archive_directory": ""}
ROLE_SETTINGS: dict[str, dict[str, Any]] = {
    "disturbed": {},
    "undisturbed": REFERENCE_SETTINGS,
    "synchronous": REFERENCE_SETTINGS | {"staleness": 0, "precision": "fp32"},
}
# Whoever else cancels a job also resumes it.
TERMINAL_STATES = ("succeeded", "failed")
CLIENTS_PER_COORDINATOR = 2
CLUSTER_UNAVAILABLE_EXIT_STATUS = 5


@dataclass(frozen=True)
class Workload:
    """Runs with the same `label` are compared with each other. `config` is that of POST /v1/jobs."""

    label: str
    dataset: str
    workers: int
    config: dict[str, Any]
    # Of a captured model, whose program is in `config`.
    model_directory: str = ""


@dataclass(frozen=True)
class RecorderOptions:
    binary: Path
    poll_interval: float = 0.1
    # A job that saves no step for this long is cancelled, and counts as a violation.
    progress_timeout: float = 300
    # Otherwise a disturbed job is replayed only if its digest is not comparable.
    replays_all: bool = False


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    """An exception in `function` is printed, and leaves a job without a result, which the checker reports."""
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def compute_file_digest(path: Path) -> str | None:
    """None if there is no such file, as an unfinished job has no predictions."""
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else None


def compute_weights_digest(path: Path) -> str | None:
    """None if there is no such file, as a job has no best model before its first evaluation."""
    if not path.exists():
        return None
    content = path.read_bytes()
    data_offset = 8 + int.from_bytes(content[:8], "little")
    header = json.loads(content[8:data_offset])
    ranges = [header[key]["data_offsets"] for key in sorted(header) if key != "__metadata__"]
    tensors = (content[data_offset + begin : data_offset + end] for begin, end in ranges)
    return hashlib.sha256(b"".join(tensors)).hexdigest()


def compute_embeddings_digests(run_directory: Path) -> dict[str, str | None]:
    """No weights digest covers node embeddings."""
    return {
        f"{name}_digest": compute_file_digest(run_directory / f"{name}.npy")
        for name in ("node_embeddings", "best_node_embeddings")
    }


def read_run(directory: Path) -> tuple[dict[str, Any], list[dict[str, Any]]]:
    """Returns the summary and the history."""
    history = list(map(json.loads, (directory / "history.jsonl").read_text().splitlines()))
    return json.loads((directory / "summary.json").read_text()), history


def list_archive(directory: Path) -> dict[str, dict[str, int] | None]:
    """Maps each visible checkpoint to its files' sizes, or to None if it was replaced meanwhile."""
    checkpoints: dict[str, dict[str, int] | None] = {}
    for checkpoint in directory.glob("step-*"):
        checkpoints[checkpoint.name] = None
        with contextlib.suppress(FileNotFoundError):
            sizes = {path.name: path.stat().st_size for path in checkpoint.glob("*.piece")}
            checkpoints[checkpoint.name] = sizes if checkpoint.exists() else None
    return checkpoints


class JobRecorder:
    """Runs one workload, one job at a time."""

    def __init__(
        self, access: ClusterAccess, output_directory: Path, workload: Workload, options: RecorderOptions
    ) -> None:
        self._access = access
        self._workload = workload
        self._options = options
        self._writer = RecordWriter(output_directory, f"client-{workload.label}")
        self._client = ApiClient(access, self._writer)
        self._has_job_ended = threading.Event()
        self._saved_step = -1
        self._save_time = 0.0
        self._archive_directory: Path | None = None
        self._replay_executor = ThreadPoolExecutor(1)
        # How often a higher saved step was seen, over all jobs.
        self.save_count = 0
        self.latest_progress: dict[str, Any] = {}
        # Once set, the current job is cancelled and its latest saved step is exported.
        self.cancel_request = threading.Event()

    def repeat_job(self, stop_request: threading.Event) -> None:
        while not stop_request.is_set() and self.record_job("disturbed"):
            pass

    def restart_progress_timeout(self) -> None:
        self._save_time = time.monotonic()

    def wait_for_replays(self) -> None:
        self._replay_executor.shutdown()

    def record_job(self, role: str) -> bool:
        """Runs a job to its end, exports it and deletes it. Returns whether it has a result."""
        job_id = self._submit_job(role)
        archive_root = (self._workload.config | ROLE_SETTINGS[role]).get("archive_directory")
        self._archive_directory = Path(archive_root, job_id) if archive_root else None
        self._has_job_ended.clear()
        self._saved_step = -1
        self._save_time = time.monotonic()
        urls = self._access.urls * CLIENTS_PER_COORDINATOR
        threads = [start_thread(self._poll_job, url, job_id) for url in urls]
        self._wait_for_end(job_id)
        self._has_job_ended.set()
        for thread in threads:
            thread.join()
        self._client.retry_request("GET", f"/v1/jobs/{job_id}/checkpoint")
        self._client.retry_request("GET", f"/v1/jobs/{job_id}/logs")
        has_result = self._export_job(job_id, self._options.replays_all and role == "disturbed")
        state = self._client.retry_request("GET", f"/v1/jobs/{job_id}/progress").body.get("state")
        if has_result and state == "succeeded":
            self._client.retry_request("DELETE", f"/v1/jobs/{job_id}")
            if self._archive_directory:
                shutil.rmtree(self._archive_directory, ignore_errors=True)
        return has_result and state == "succeeded"

    def _submit_job(self, role: str) -> str:
        """Repeats the submission, so that the records show whether the idempotency key held."""
        workload = self._workload
        body = {
            "dataset": workload.dataset,
            "workers": workload.workers,
            "name": f"{workload.label}, {role}",
            "config": workload.config | ROLE_SETTINGS[role],
        }
        if workload.model_directory:
            state = encode_initial_state(Path(workload.model_directory))
            body["initial_state_upload"] = self._client.retry_request("POST", "/v1/uploads", state).body[
                "upload_id"
            ]
        key = str(uuid.uuid4())
        reply = self._client.retry_request("POST", "/v1/jobs", body, key)
        if "job_id" not in reply.body:
            raise RuntimeError(f"POST /v1/jobs with {body} returned {reply}")
        job_id: str = reply.body["job_id"]
        self._writer.write_record(
            "job",
            job_id=job_id,
            role=role,
            failure_timeout=self._access.failure_timeout,
            **asdict(workload) | {"config": body["config"]},
        )
        self._client.send_request(self._access.urls[-1], "POST", "/v1/jobs", body, key)
        return job_id

    def _poll_job(self, url: str, job_id: str) -> None:
        client = ApiClient(self._access, self._writer)
        manifest_step = logged_phase = None
        while not self._has_job_ended.wait(self._options.poll_interval):
            reply = client.send_request(url, "GET", f"/v1/jobs/{job_id}/progress")
            if reply.status != 200:
                continue
            self.latest_progress = progress = reply.body
            if progress["saved_step"] != manifest_step:
                self._record_archive(progress)
                manifest_step = client.send_request(url, "GET", f"/v1/jobs/{job_id}/checkpoint").body.get(
                    "step"
                )
            # The log keeps only the latest events, and a rollback of the store drops them.
            if progress["partitions"] and (progress["generation"], progress["state"]) != logged_phase:
                logged_phase = (progress["generation"], progress["state"])
                client.send_request(url, "GET", f"/v1/jobs/{job_id}/logs")
            if progress["saved_step"] is not None and progress["saved_step"] > self._saved_step:
                self._saved_step = progress["saved_step"]
                self._save_time = time.monotonic()
                self.save_count += 1
            if progress["state"] in TERMINAL_STATES:
                self._has_job_ended.set()
        client.close_connections()

    def _record_archive(self, progress: dict[str, Any]) -> None:
        if self._archive_directory:
            checkpoints = list_archive(self._archive_directory)
            fields = {key: progress[key] for key in ("job_id", "saved_step", "archive_error")}
            self._writer.write_record("archive", **fields, time=time.time(), checkpoints=checkpoints)

    def _wait_for_end(self, job_id: str) -> None:
        while not self._has_job_ended.wait(0.2):
            is_stuck = time.monotonic() - self._save_time > self._options.progress_timeout
            if is_stuck:
                message = f"{job_id} saved no step for {self._options.progress_timeout} s"
                self._writer.write_record("incident", message=f"{message}: {self.latest_progress}")
            if is_stuck or self.cancel_request.is_set():
                self._writer.write_record("cancellation", job_id=job_id)
                self._client.retry_request("POST", f"/v1/jobs/{job_id}/cancel")
                return

    def _run_export(self, job_id: str, run_directory: Path) -> subprocess.CompletedProcess[str]:
        """The command gives up after 3 s if every coordinator is down from its start. Each retry is recorded,
        with the requests that show whether they were."""
        command = [str(self._options.binary), "export", job_id, "--output", str(run_directory)]
        command += ["--cluster", str(self._access.cluster_file)]
        command += ["--retry-timeout", str(self._options.progress_timeout)]
        deadline = time.monotonic() + self._options.progress_timeout
        while True:
            has_export_ended = threading.Event()
            start_time = time.time()
            threads = [start_thread(self._poll_health, url, has_export_ended) for url in self._access.urls]
            export = subprocess.run(command, capture_output=True, text=True)
            end_time = time.time()
            has_export_ended.set()
            for thread in threads:
                thread.join()
            if export.returncode != CLUSTER_UNAVAILABLE_EXIT_STATUS or time.monotonic() > deadline:
                return export
            self._writer.write_record(
                "export_retry",
                job_id=job_id,
                urls=self._access.urls,
                start_time=start_time,
                end_time=end_time,
                message=export.stderr,
            )

    def _poll_health(self, url: str, stop_request: threading.Event) -> None:
        client = ApiClient(self._access, self._writer)
        while not stop_request.wait(self._options.poll_interval):
            client.send_request(url, "GET", "/v1/health")
        client.close_connections()

    def _export_job(self, job_id: str, forces_replay: bool) -> bool:
        with contextlib.ExitStack() as stack:
            run_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()), "run")
            summary = self._record_run(
                "result", job_id, self._run_export(job_id, run_directory), run_directory
            )
            if summary and (forces_replay or not summary["digest_comparable"]):
                self._replay_executor.submit(self._replay_job, job_id, run_directory, stack.pop_all())
            return summary is not None

    def _replay_job(self, job_id: str, run_directory: Path, cleanup: contextlib.ExitStack) -> None:
        with cleanup:
            self._record_replay(job_id, run_directory)
            if "window" not in self._workload.config:
                self._evaluate_best_model(job_id, run_directory)

    def _record_replay(self, job_id: str, run_directory: Path) -> None:
        """The replay has a temporary cluster on this host, which no fault reaches."""
        replay_directory = run_directory.with_name("replay")
        command = [str(self._options.binary), "train", self._workload.dataset]
        command += ["--replay", str(run_directory), "--output", str(replay_directory)]
        if self._workload.model_directory:
            command += ["--model", self._workload.model_directory]
        process = subprocess.run(command, capture_output=True, text=True)
        self._record_run("replay", job_id, process, replay_directory)

    def _evaluate_best_model(self, job_id: str, run_directory: Path) -> None:
        output_directory = run_directory.with_name("best")
        command = [str(self._options.binary), "predict", str(run_directory), self._workload.dataset]
        command += ["--model", "best", "--output", str(output_directory)]
        if self._check_exit_status(job_id, subprocess.run(command, capture_output=True, text=True)):
            summary = json.loads((output_directory / "summary.json").read_text())
            self._writer.write_record("best_model", job_id=job_id, summary=summary)

    def _check_exit_status(self, job_id: str, process: subprocess.CompletedProcess[str]) -> bool:
        """Returns whether `process` succeeded, and records an incident otherwise."""
        if process.returncode != 0:
            message = f"{job_id}: {process.args} exited with {process.returncode}: {process.stderr}"
            self._writer.write_record("incident", message=message)
        return process.returncode == 0

    def _record_run(
        self, record_type: str, job_id: str, process: subprocess.CompletedProcess[str], run_directory: Path
    ) -> dict[str, Any] | None:
        """Returns the summary that `process` wrote, or None if it failed."""
        if not self._check_exit_status(job_id, process):
            return None
        summary, history = read_run(run_directory)
        self._writer.write_record(
            record_type,
            job_id=job_id,
            summary=summary,
            history=history,
            predictions_digest=compute_file_digest(run_directory / "predictions.npy"),
            model_digest=compute_weights_digest(run_directory / "model.safetensors"),
            best_model_digest=compute_weights_digest(run_directory / "best_model.safetensors"),
            **compute_embeddings_digests(run_directory),
        )
        return summary

"""A cluster from `cluster init`, whose traffic needs TLS. It is for tests in private namespaces."""

import contextlib
import json
import shutil
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from .binary import BINARY, run_halograph
from .cluster import LocalCluster
from .processes import wait_until


def add_local_address(address: str) -> None:
    subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)


class DeployedCluster(LocalCluster):
    """Of the API, it supports only get_json."""

    def read_cluster_file(self) -> None:
        self.config = json.loads(self.cluster_file.read_text())
        self.token = (self.directory / "token").read_text().strip()

    def start_node(
        self,
        name: str,
        *flags: object,
        wrapper: Sequence[str] = (),
        node_name: str = "",
        cluster_file: Path | None = None,
    ) -> None:
        """Starts worker-N or coordinator-N under the command `wrapper`. By default it is its own machine."""
        role = name.partition("-")[0]
        arguments = [
            role,
            "--cluster",
            cluster_file or self.cluster_file,
            "--name",
            node_name or name,
            "--directory",
            self.directory / name,
            *flags,
        ]
        if "--machine" not in flags:
            arguments += ["--machine", name]
        self.processes[name] = {
            "role": role,
            "machine": name,
            "directory": self.directory / name,
            "command": [*wrapper, str(BINARY), *map(str, arguments)],
        }
        self.restart_process(name)

    def stop_cluster(self, *flags: object) -> None:
        for process in self._restarted_processes:
            process.kill()
        for process in self._restarted_processes:
            process.wait()

    def get_json(self, path: str) -> Any:
        context = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

        def try_coordinators() -> Any:
            for url in self.config["coordinator_urls"]:
                request = urllib.request.Request(
                    url + path, headers={"Authorization": f"Bearer {self.token}"}
                )
                with contextlib.suppress(OSError), opener.open(request, timeout=5) as response:
                    return json.load(response)
            return None

        return wait_until(try_coordinators, f"a coordinator to answer GET {path}")

    def list_live_workers(self) -> list[Any]:
        return [
            worker
            for worker in self.get_json("/v1/workers")["workers"]
            if worker["state"] in ("idle", "busy")
        ]

    def wait_for_workers(self, worker_count: int) -> None:
        wait_until(lambda: len(self.list_live_workers()) == worker_count, f"{worker_count} live workers")

    def search_coordinator_logs(self, text: str) -> list[tuple[str, str]]:
        """The lines with `text`, each with its coordinator, in the order of their timestamps."""
        return sorted(
            (line, name)
            for name in self.get_process_names("coordinator")
            for line in self.get_log_path(name).read_text(errors="replace").splitlines()
            if text in line
        )

    def get_leader_name(self) -> str:
        return self.search_coordinator_logs("leading term")[-1][1]


@contextlib.contextmanager
def deploy_cluster(
    directory: Path, coordinator_hosts: Sequence[str], dataset_root: Path, *init_flags: object
) -> Iterator[DeployedCluster]:
    """Starts the coordinators in this network namespace, each with its own ports."""
    hosts = ",".join(coordinator_hosts)
    run_halograph(
        "cluster",
        "init",
        "--directory",
        directory,
        "--coordinator",
        hosts,
        "--dataset-root",
        dataset_root,
        *init_flags,
    )
    (directory / "logs").mkdir()
    cluster = DeployedCluster(directory)
    cluster.read_cluster_file()
    coordinators = cluster.config["coordinators"]
    for index, coordinator in enumerate(coordinators):
        coordinator.update(
            {key: port + 20 * index for key, port in coordinator.items() if key.endswith("_port")}
        )
    scheme = cluster.config["coordinator_urls"][0].partition(":")[0]
    cluster.config["coordinator_urls"] = [
        f"{scheme}://{entry['host']}:{entry['http_port']}" for entry in coordinators
    ]
    cluster.cluster_file.write_text(json.dumps(cluster.config))
    try:
        for coordinator in coordinators:
            cluster.start_node(coordinator["name"])
        yield cluster
    finally:
        cluster.stop_cluster()
        cluster.print_logs()
        for name in cluster.processes:
            # etcd may outlive its coordinator by a moment.
            shutil.rmtree(directory / name, ignore_errors=True)

"""Times the recovery from a lost worker with a spare, up to the first step after the saved one. Needs root.

Run it from the repository's root as `python -m bench.recovery DATASET`. Every worker has its own network
namespace, and its own core if there are enough.
"""

import argparse
import json
import os
import re
import signal
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag
from bench.main_job.cluster import Cluster, start_cluster, start_process
from bench.main_job.namespaces import Host, create_topology

POLL_SECONDS = 0.03
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
  access_log off; sendfile on;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server {{ listen {address}:80; root "{dataset}"; }}
}}
"""


@contextmanager
def serve_dataset(dataset: Path, host: Host, directory: Path) -> Iterator[str]:
    """Yields the dataset's URL."""
    config_file = directory / "nginx.conf"
    config_file.write_text(NGINX_CONFIG.format(address=host.address, dataset=dataset))
    with start_process(host.wrap_command(["nginx", "-p", directory, "-c", config_file, "-e", "stderr"])):
        yield f"http://{host.address}"


def wait_for_progress(cluster: Cluster, job_id: str, is_reached: Callable[[Any], object]) -> Any:
    while not is_reached(progress := json.loads(cluster.run_client("status", job_id, "--json"))):
        if progress["state"] in ("failed", "succeeded"):
            raise RuntimeError(f"job {job_id} has {progress['state']}: {progress['reason']}")
        time.sleep(POLL_SECONDS)
    return progress


def measure_recovery(cluster: Cluster, job_id: str, partition: int, is_silent: bool) -> str:
    cluster.run_client("checkpoint", job_id)
    before = json.loads(cluster.run_client("status", job_id, "--json"))
    directory = cluster.cluster_file.parent
    pid = int((directory / before["partitions"][partition]["worker"] / "lock").read_text())
    fault_time = time.monotonic()
    os.kill(pid, signal.SIGSTOP if is_silent else signal.SIGKILL)
    wait_for_progress(cluster, job_id, lambda progress: progress["generation"] > before["generation"])
    detection_time = time.monotonic()
    after = wait_for_progress(cluster, job_id, lambda progress: progress["step"] > before["saved_step"])
    step_time = time.monotonic()
    spare_log = (directory / f"{after['partitions'][partition]['worker']}.log").read_text()
    return (
        f"{detection_time - fault_time:.2f} s to the detection, then {step_time - detection_time:.2f} s "
        f"to the next step; on the spare, {', '.join(re.findall('[a-z]+ took [0-9.]+ s', spare_log))}"
    )


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a prepared dataset")
    add_binary_flag(parser)
    parser.add_argument("--workers", type=int, default=16, help="one-thread workers")
    parser.add_argument("--link-mbit", type=float, default=400, help="cap of each link")
    parser.add_argument("--repeats", type=int, default=3, help="recoveries, each with its own spare")
    parser.add_argument("--cold", action="store_true", help="spares download their shards from nginx")
    parser.add_argument(
        "--silent", action="store_true", help="the worker closes no connection, as without power"
    )
    arguments = parser.parse_args()
    dataset = arguments.dataset.resolve()
    with (
        tempfile.TemporaryDirectory() as directory,
        create_topology(arguments.workers + arguments.repeats) as topology,
        serve_dataset(dataset, topology.switch, Path(directory))
        if arguments.cold
        else nullcontext(str(dataset)) as location,
        start_cluster(arguments.binary.resolve(), topology, Path(directory) / "cluster", location) as cluster,
    ):
        for index in range(len(topology.machines)):
            topology.set_link_rate(index, arguments.link_mbit)
        flags = ["--workers", arguments.workers, "--threads", 1, "--hidden", 32, "--dropout", 0.1]
        job_id = cluster.run_client(
            "submit", location, *flags, "--steps", 1000, "--checkpoint-interval", 1000
        ).strip()
        wait_for_progress(cluster, job_id, lambda progress: progress["step"] >= 30)
        for partition in range(1, arguments.repeats + 1):
            print(measure_recovery(cluster, job_id, partition, arguments.silent), flush=True)


if __name__ == "__main__":
    main()

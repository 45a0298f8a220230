"""Times a job and a failover on a new cluster and on one with many finished jobs, alternately.

Run it from the repository's root as `PYTHONPATH=tests/e2e python -m bench.finished_jobs DIRECTORY`. A second
run reuses the finished jobs in DIRECTORY.
"""

import argparse
import signal
import statistics
import time
from contextlib import ExitStack
from pathlib import Path

from e2e_support import LocalCluster, run_halograph

BATCH_JOB_COUNT = 200
# A started coordinator needs this long to rejoin etcd and to copy the store.
REJOIN_SECONDS = 20


def prepare_dataset(directory: Path, node_count: int) -> Path:
    dataset = directory / f"dataset-{node_count}"
    if not dataset.exists():
        raw_directory = directory / f"raw-{node_count}"
        run_halograph("generate", "road-sensor", "--nodes", node_count, "--output", raw_directory)
        run_halograph("prepare", raw_directory, "--output", dataset)
    return dataset


def add_finished_jobs(cluster: LocalCluster, dataset: Path, job_count: int) -> None:
    body = {"dataset": str(dataset), "workers": 1, "config": {"hidden": 4, "threads": 1, "steps": 1}}
    while (missing_count := job_count - cluster.get_json("/v1/jobs?limit=1")["job_count"]) > 0:
        for _ in range(min(missing_count, BATCH_JOB_COUNT)):
            job_id = cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"]
        cluster.run_command("wait", job_id, "--quiet")


def time_job(cluster: LocalCluster, dataset: Path) -> float:
    flags = ["--hidden", 8, "--threads", 1, "--steps", 4000, "--checkpoint-interval", 20]
    job_id = cluster.submit_job(dataset, 2, *flags)
    cluster.run_command("wait", job_id, "--quiet")
    return float(cluster.get_json(f"/v1/jobs/{job_id}")["summary"]["job_seconds"])


def time_failover(cluster: LocalCluster) -> float:
    """From SIGKILL of the leader until the next one answers."""
    leader = cluster.get_json("/v1/health")["leader"]
    start_time = time.monotonic()
    cluster.kill_process(leader)
    cluster.get_json("/v1/jobs?limit=1")
    seconds = time.monotonic() - start_time
    cluster.restart_process(leader)
    return seconds


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the dataset and both clusters")
    parser.add_argument("--jobs", type=int, default=10_000, help="finished jobs")
    parser.add_argument("--repeats", type=int, default=5, help="runs on each cluster")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    dataset = prepare_dataset(directory, 2000)
    clusters = {
        job_count: LocalCluster(directory / f"cluster-{job_count}", machines=4, coordinators=3)
        for job_count in (0, arguments.jobs)
    }
    with ExitStack() as stack:
        for job_count, cluster in clusters.items():
            stack.callback(cluster.stop_cluster)
            cluster.start_cluster()
            add_finished_jobs(cluster, dataset, job_count)
        for name in ("job", "failover"):
            seconds: dict[int, list[float]] = {job_count: [] for job_count in clusters}
            for _ in range(arguments.repeats):
                time.sleep(REJOIN_SECONDS)
                for job_count, cluster in clusters.items():
                    seconds[job_count].append(
                        time_job(cluster, dataset) if name == "job" else time_failover(cluster)
                    )
            for job_count, values in seconds.items():
                runs = ", ".join(f"{value:.2f}" for value in values)
                print(f"{name} with {job_count} finished jobs: {statistics.median(values):.2f} s ({runs})")


if __name__ == "__main__":
    main()

"""Runs a job on generated shards on one host through a killed worker, and compares it with `plan`.

Run it from the repository's root as `python -m bench.lab_job.rehearse --nodes N -- JOB_FLAGS`. It fails if a
sampled prediction is wrong, or if a worker's peak exceeds the reservation.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag
from bench.lab_job.check_predictions import check_predictions
from bench.worker_memory import Measurement

CHECKED_NODE_COUNT = 300
MAX_CHECKED_DEGREE = 1000


@contextlib.contextmanager
def serve_shards(program: Path, index_directory: Path, graph_flags: list[str]) -> Iterator[str]:
    subprocess.run([program, "index", index_directory, *graph_flags], check=True)
    command = [str(program), "serve", str(index_directory), *graph_flags, "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout is not None
            yield server.stdout.readline().strip()
        finally:
            server.kill()


def run_job(cluster: Measurement, job_arguments: list[str], kill_step: int | None, output: Path) -> Any:
    """Returns the job's summary."""
    cluster.job_id = cluster.run_client("submit", *job_arguments).strip()
    if kill_step is not None:
        progress = cluster.wait_for_progress(lambda progress: progress["step"] >= kill_step)
        os.kill(cluster.worker_pids[progress["partitions"][1]["worker"]], signal.SIGKILL)
    cluster.wait_for_progress(lambda progress: progress["state"] == "succeeded")
    print(cluster.run_client("logs", cluster.job_id), cluster.run_client("profile", cluster.job_id), sep="")
    start_time = time.monotonic()
    cluster.run_client("export", cluster.job_id, "--output", output)
    print(f"export_seconds={time.monotonic() - start_time:.1f}")
    return json.loads((output / "summary.json").read_text())


def print_comparison(plan: Any, summary: Any) -> None:
    peak_bytes, step_seconds = summary["peak_worker_memory_bytes"], summary["step_seconds_median"]
    print(" ".join(f"{phase}={seconds:.1f}" for phase, seconds in summary["phase_seconds"].items()))
    print(
        f"blocks={summary['block_count']} job_seconds={summary['job_seconds']:.1f} "
        f"step_seconds={step_seconds:.3f} peak_gb={peak_bytes / 1e9:.2f}; ratios to these: "
        f"planned_step={plan['step_seconds'] / step_seconds:.2f} "
        f"planned_memory={plan['memory_bytes'] / peak_bytes:.2f} "
        f"reservation={summary['estimated_worker_memory_bytes'] / peak_bytes:.2f}"
    )


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_flag(parser)
    parser.add_argument("--nodes", type=int, required=True, help="a multiple of 64")
    parser.add_argument("--features", type=int, default=32)
    parser.add_argument("--workers", type=int, default=2, help="the cluster also has a spare")
    parser.add_argument("--kill-step", type=int, help="the step at which a worker is killed")
    parser.add_argument("--timeout", type=float, default=800, help="in seconds")
    parser.add_argument("job_flags", nargs="*")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    graph_flags = ["--nodes", str(arguments.nodes), "--features", str(arguments.features)]
    with (
        tempfile.TemporaryDirectory() as directory,
        serve_shards(binary.with_name("shard_server"), Path(directory, "index"), graph_flags) as url,
    ):
        cluster = Measurement(binary, Path(directory, "cluster"), arguments.timeout)
        job_arguments = [url, "--workers", str(arguments.workers), *arguments.job_flags]
        plan = json.loads(cluster.run_command("plan", *job_arguments, "--loopback", "--json"))
        try:
            cluster.start_cluster(arguments.workers + 1, "--dataset-root", url)
            summary = run_job(cluster, job_arguments, arguments.kill_step, Path(directory, "run"))
        finally:
            cluster.run_command("cluster", "down", "--directory", cluster.directory, "--timeout", 5)
        print_comparison(plan, summary)
        report = check_predictions(url, Path(directory, "run"), CHECKED_NODE_COUNT, MAX_CHECKED_DEGREE)
    print(json.dumps(report))
    if report["mismatch_count"] > 0:
        raise SystemExit("sampled predictions differ from the independent pass")
    if summary["peak_worker_memory_bytes"] > summary["estimated_worker_memory_bytes"]:
        raise SystemExit("a worker's peak exceeds the reservation")


if __name__ == "__main__":
    main()

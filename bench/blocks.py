"""Measures what several blocks per worker cost in time, bytes and memory, on this host."""

import argparse
import itertools
import json
import tempfile
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag
from bench.local_jobs import Benchmark, Graph

GRAPHS = {"road-sensor": Graph("road-sensor", 2_500_000), "power-law": Graph("power-law", 2_000_000)}
MODES = {
    "exact": "--staleness 0",
    "stale": "--exchange background",
    "corrected": "--exchange corrected",
}
HEADER = "graph mode workers blocks: job s, step ms, boundary MB, all-reduce kB, worker/reserved MiB, digest"


def run_job(benchmark: Benchmark, dataset: Path, flags: list[object]) -> dict[str, Any]:
    with tempfile.TemporaryDirectory(dir=benchmark.directory) as scratch:
        benchmark.run_command("train", dataset, "--hidden", 32, "--dropout", 0.1, *flags, "--output", scratch)
        summary: dict[str, Any] = json.loads(Path(scratch, "summary.json").read_text())
    return summary


def format_costs(summary: dict[str, Any]) -> str:
    """Bytes are those of all workers in one step."""
    step_bytes = {name: count / summary["steps"] for name, count in summary["bytes_sent"].items()}
    return (
        f"{summary['job_seconds']:.2f} {1e3 * summary['step_seconds_median']:.1f} "
        f"{step_bytes['boundary'] / 1e6:.1f} {step_bytes['all_reduce'] / 1e3:.0f} "
        f"{summary['peak_worker_memory_bytes'] >> 20}/{summary['estimated_worker_memory_bytes'] >> 20} "
        f"{summary['weights_digest'][:8]} {summary['validation_accuracy']:.4f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_flag(parser)
    parser.add_argument("--directory", type=Path, default=Path("build/bench"), help="keeps the graphs")
    parser.add_argument("--graphs", nargs="+", choices=GRAPHS, default=list(GRAPHS))
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--workers", nargs="+", type=int, default=[16])
    parser.add_argument("--blocks", nargs="+", type=int, default=[16, 128])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--steps", type=int, default=50)
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments.binary.resolve(), arguments.directory.resolve())
    print(HEADER + ", accuracy")
    for graph in arguments.graphs:
        dataset = benchmark.prepare_graph(GRAPHS[graph]) / "dataset"
        for mode, workers, blocks in itertools.product(arguments.modes, arguments.workers, arguments.blocks):
            flags = ["--workers", workers, "--blocks", blocks, "--threads", arguments.threads]
            flags += ["--steps", arguments.steps, *MODES[mode].split()]
            print(
                f"{graph} {mode} {workers} {blocks}: {format_costs(run_job(benchmark, dataset, flags))}",
                flush=True,
            )


if __name__ == "__main__":
    main()

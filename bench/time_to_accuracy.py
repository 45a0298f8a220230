"""Times how long each trainer needs on one host to come within 0.3 points of the synchronous main job.

Run it from the repository's root as `python -m bench.time_to_accuracy`. The variants take turns. A Halograph
run has no time unless an independent forward pass over its exported weights confirms the target.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag
from bench.main_job.accuracy import AccuracyChecker
from bench.main_job.graph import prepare_road_sensor, run_halograph

Summary = dict[str, Any]

ACCURACY_MARGIN = 0.003
# Evaluations during training are quantized, so a job aims this much higher than the exact pass must confirm.
EVALUATION_MARGIN = 0.0005
SYNCHRONOUS = "--staleness 0 --precision fp32"
WHITENED = "--optimizer whitened"
HALOGRAPH_VARIANTS = {
    "whitened": WHITENED,
    "whitened-synchronous": f"{WHITENED} {SYNCHRONOUS}",
    "tuned-adam": "--learning-rate 0.12 --beta2 0.95 --warmup-steps 10 --evaluation-interval 10",
    "adam": "--learning-rate 0.01 --steps 1000",
}
# The peer's allocator keeps freed tensors, in huge pages, instead of mapping new ones for every batch.
SAMPLING_ENVIRONMENT = {
    "DGLBACKEND": "pytorch",
    "GLIBC_TUNABLES": f"glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold={1 << 34}",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_binary_flag(parser)
    parser.add_argument("--directory", type=Path, default=Path("build/bench"), help="keeps the graph")
    parser.add_argument("--nodes", type=int, default=5_000_000, help="size of the generated graph")
    parser.add_argument("--graph-seed", type=int, default=0, help="seed of the generated graph")
    parser.add_argument(
        "--seeds", type=int, nargs="*", default=[0, 1, 2], help="one run of each variant per seed"
    )
    parser.add_argument("--workers", type=int, default=16, help="processes of one thread each")
    parser.add_argument("--target-accuracy", type=float, help="skips the synchronous main job")
    parser.add_argument("--variants", nargs="*", choices=HALOGRAPH_VARIANTS, help="default: all")
    parser.add_argument("--sampling-python", type=Path, help="a Python with DGL; adds neighbor sampling")
    parser.add_argument("--sampling-flags", default="", help="for bench.peers.sampling_trainer")
    return parser.parse_args()


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory = prepare_road_sensor(
            arguments.binary, arguments.directory, arguments.nodes, 32, arguments.graph_seed
        )
        self.checker = AccuracyChecker(self.directory / "graph")

    def train_model(self, flags: str) -> Summary:
        flags += f" --hidden 32 --dropout 0.1 --workers {self.arguments.workers} --threads 1"
        with tempfile.TemporaryDirectory(dir=self.directory) as output_directory:
            run_halograph(
                self.arguments.binary,
                "train",
                self.directory / "dataset",
                "--output",
                output_directory,
                *flags.split(),
            )
            summary: Summary = json.loads(Path(output_directory, "summary.json").read_text())
            summary["validation_accuracy"] = self.checker.compute_accuracy(
                Path(output_directory, "model.safetensors")
            )
        return summary

    def time_halograph(self, variant: str, target: float, seed: int) -> Summary:
        summary = self.train_model(
            f"{HALOGRAPH_VARIANTS[variant]} --target-metric {target + EVALUATION_MARGIN} --seed {seed}"
        )
        return summary if summary["validation_accuracy"] >= target else {**summary, "job_seconds": math.inf}

    def time_sampling(self, target: float, seed: int) -> Summary:
        arguments = self.arguments
        assignment = self.directory / f"order-{arguments.workers}"
        if not assignment.exists():
            flags = ("--workers", arguments.workers, "--output-assignment", assignment)
            run_halograph(arguments.binary, "plan", self.directory / "dataset", *flags)
        command = [arguments.sampling_python, "-m", "bench.peers.sampling_trainer", self.directory / "graph"]
        command += ["--order", assignment / "order.npy", "--processes", arguments.workers, "--seed", seed]
        command += ["--target-accuracy", target, *arguments.sampling_flags.split()]
        output = subprocess.check_output(list(map(str, command)), env=os.environ | SAMPLING_ENVIRONMENT)
        summary: Summary = json.loads(output.splitlines()[-1])
        return {**summary, "steps": summary["step_count"]}


def print_runs(variant: str, runs: list[Summary]) -> None:
    print(f"{variant}: median {statistics.median(run['job_seconds'] for run in runs):.2f} s")
    for run in runs:
        phases = (f"{name} {seconds:.2f}" for name, seconds in run.get("phase_seconds", {}).items())
        print(
            f"  {run['job_seconds']:.2f} s, {run['steps']} steps, {run['validation_accuracy']:.2%}",
            *phases,
            sep=", ",
        )


def main() -> None:
    arguments = parse_arguments()
    benchmark = Benchmark(arguments)
    target = arguments.target_accuracy
    if target is None:
        target = (
            benchmark.train_model(f"--learning-rate 0.01 {SYNCHRONOUS}")["validation_accuracy"]
            - ACCURACY_MARGIN
        )
    runs: dict[str, list[Summary]] = {}
    for seed in arguments.seeds:
        for variant in HALOGRAPH_VARIANTS if arguments.variants is None else arguments.variants:
            runs.setdefault(variant, []).append(benchmark.time_halograph(variant, target, seed))
        if arguments.sampling_python:
            runs.setdefault("sampling", []).append(benchmark.time_sampling(target, seed))
    print(f"target_accuracy {target:.5f}")
    for variant, summaries in runs.items():
        print_runs(variant, summaries)


if __name__ == "__main__":
    main()

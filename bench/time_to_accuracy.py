"""Times how long each trainer needs on one host to come within 0.3 points of the main job.

Run it as root from the repository's root, as `python -m bench.time_to_accuracy`. Each worker has a core and a
network namespace, and the variants take turns. A run of Halograph or DistDGL has no time unless an
independent forward pass over its exported weights confirms the target.
"""

import argparse
import functools
import json
import math
import os
import signal
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag
from bench.main_job.accuracy import AccuracyChecker
from bench.main_job.cluster import Cluster, start_cluster
from bench.main_job.graph import prepare_road_sensor, run_halograph
from bench.main_job.namespaces import Topology, create_topology
from bench.peers import DGL_ENVIRONMENT
from bench.peers.distdgl_runner import find_first_success, run_distdgl, write_partitions

Summary = dict[str, Any]

ACCURACY_MARGIN = 0.003
# Evaluations during training are quantized, so a job aims this much higher than the exact pass must confirm.
EVALUATION_MARGIN = 0.0005
SYNCHRONOUS = "--staleness 0 --precision fp32"
MAIN_JOB = "--learning-rate 0.01"
WHITENED = "--optimizer whitened"
HALOGRAPH_VARIANTS = {
    "batches": f"{WHITENED} --batch-size 4096",
    "whitened": WHITENED,
    "whitened-synchronous": f"{WHITENED} {SYNCHRONOUS}",
    "tuned-adam": "--learning-rate 0.12 --beta2 0.95 --warmup-steps 10 --evaluation-interval 10",
    "adam": "--learning-rate 0.01 --steps 1000",
}
PEERS = ("distdgl", "sampling")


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
    parser.add_argument("--target-accuracy", type=float, help="skips the main job")
    parser.add_argument(
        "--link-mbit", type=float, default=400, help="cap of each worker's link; 0 is uncapped"
    )
    parser.add_argument(
        "--variants",
        nargs="*",
        default=list(HALOGRAPH_VARIANTS),
        help=f"{', '.join([*HALOGRAPH_VARIANTS, *PEERS])}, or a job's flags in one argument",
    )
    parser.add_argument("--dgl-python", type=Path, help="a Python with DGL and safetensors, for the peers")
    parser.add_argument("--sampling-flags", default="", help="for bench.peers.sampling_trainer")
    parser.add_argument("--distdgl-flags", default="", help="for bench.peers.distdgl_trainer train")
    arguments = parser.parse_args()
    if arguments.dgl_python is None and set(arguments.variants) & set(PEERS):
        parser.error(f"the --variants {' and '.join(PEERS)} need --dgl-python")
    arguments.binary, arguments.directory = arguments.binary.resolve(), arguments.directory.resolve()
    return arguments


class Benchmark:
    def __init__(
        self, arguments: argparse.Namespace, directory: Path, topology: Topology, cluster: Cluster
    ) -> None:
        self.arguments, self.directory, self.topology, self.cluster = arguments, directory, topology, cluster
        self.checker = AccuracyChecker(directory / "graph")

    def train_model(self, flags: str) -> Summary:
        flags += f" --hidden 32 --dropout 0.1 --workers {self.arguments.workers} --threads 1"
        with tempfile.TemporaryDirectory(dir=self.directory) as output_directory:
            summary = self.cluster.run_job(self.directory / "dataset", flags.split(), Path(output_directory))
            summary["validation_accuracy"] = self.checker.compute_accuracy(
                Path(output_directory, "model.safetensors")
            )
        return summary

    def time_halograph(self, variant: str, target: float, seed: int) -> Summary:
        flags = HALOGRAPH_VARIANTS.get(variant, variant)
        summary = self.train_model(f"{flags} --target-metric {target + EVALUATION_MARGIN} --seed {seed}")
        return summary if summary["validation_accuracy"] >= target else {**summary, "job_seconds": math.inf}

    def write_assignment(self) -> Path:
        assignment = self.directory / f"order-{self.arguments.workers}"
        if not assignment.exists():
            flags = ("--workers", self.arguments.workers, "--skip-timing", "--output-assignment", assignment)
            run_halograph(self.arguments.binary, "plan", self.directory / "dataset", *flags)
        return assignment

    def time_sampling(self, target: float, seed: int) -> Summary:
        arguments = self.arguments
        command = [arguments.dgl_python, "-m", "bench.peers.sampling_trainer", self.directory / "graph"]
        command += ["--order", self.write_assignment() / "order.npy", "--processes", arguments.workers]
        command += ["--seed", seed, "--target-accuracy", target, *arguments.sampling_flags.split()]
        output = subprocess.check_output(list(map(str, command)), env=os.environ | DGL_ENVIRONMENT)
        summary: Summary = json.loads(output.splitlines()[-1])
        return {**summary, "steps": summary["step_count"]}

    def time_distdgl(self, target: float, seed: int) -> Summary:
        python = self.arguments.dgl_python
        partitions = write_partitions(python, self.directory / "graph", self.write_assignment())
        flags = ["--seed", seed, *self.arguments.distdgl_flags.split()]
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            summary = run_distdgl(python, self.topology, partitions, flags, Path(directory))
            compute_accuracy = functools.cache(
                lambda name: self.checker.compute_accuracy(Path(directory, name))
            )
            return find_first_success(summary, compute_accuracy, target)

    def run_variants(self) -> None:
        arguments = self.arguments
        target = arguments.target_accuracy
        if target is None:
            target = self.train_model(MAIN_JOB)["validation_accuracy"] - ACCURACY_MARGIN
        peers = {"distdgl": self.time_distdgl, "sampling": self.time_sampling}
        runs: dict[str, list[Summary]] = {}
        for seed in arguments.seeds:
            for variant in arguments.variants:
                time_variant = peers.get(variant, functools.partial(self.time_halograph, variant))
                runs.setdefault(variant, []).append(time_variant(target, seed))
                print(f"{variant}, seed {seed}: {runs[variant][-1]['job_seconds']:.2f} s", flush=True)
        print(f"target_accuracy {target:.5f}")
        for variant, summaries in runs.items():
            print_runs(variant, summaries)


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
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    directory = prepare_road_sensor(
        arguments.binary, arguments.directory, arguments.nodes, 32, arguments.graph_seed
    )
    with (
        tempfile.TemporaryDirectory(dir=directory) as scratch,
        create_topology(arguments.workers) as topology,
        start_cluster(arguments.binary, topology, Path(scratch) / "cluster", directory) as cluster,
    ):
        for index in range(arguments.workers):
            topology.set_link_rate(index, arguments.link_mbit)
        Benchmark(arguments, directory, topology, cluster).run_variants()


if __name__ == "__main__":
    main()

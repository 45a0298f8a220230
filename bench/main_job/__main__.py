"""Times the main job and its baselines alternately, checks their accuracy and prints job_seconds last."""

from __future__ import annotations

import argparse
import json
import math
import os
import signal
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag
from bench.main_job.accuracy import AccuracyChecker
from bench.main_job.cluster import Cluster, start_cluster
from bench.main_job.gloo_peer import run_gloo_peer
from bench.main_job.graph import prepare_graph, prepare_road_sensor, run_halograph
from bench.main_job.namespaces import Topology, create_topology
from bench.peers.split_graph import split_graph

HALOGRAPH_VARIANTS = {
    "main": [],
    "synchronous": ["--staleness", "0", "--precision", "fp32"],
    "no-checkpoints": [],
    "background": ["--exchange", "background"],
    "corrected": ["--exchange", "corrected"],
}
GLOO_VARIANTS = {"gloo-synchronous": [], "gloo-pipelined": ["--pipelined"]}
DEEP_FLAGS = ["--layers", "5", "--residual", "--layer-norm"]
KERNEL_STEP_COUNT = 100
DEFAULT_VARIANTS = ["main", "kernels", "synchronous", "no-checkpoints", *GLOO_VARIANTS]
PHASES = ("load", "setup", "restore", "steps", "evaluation", "snapshot", "results")
MAX_ACCURACY_GAP = 0.01

Summary = dict[str, Any]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "bench/main_job.sh", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_binary_flag(parser)
    parser.add_argument(
        "--directory", type=Path, default=Path("build/bench"), help="keeps graphs between runs"
    )
    parser.add_argument("--nodes", type=int, default=5_000_000, help="size of the generated graph")
    parser.add_argument("--features", type=int, default=32, help="features per node")
    parser.add_argument("--seed", type=int, default=0, help="seed of the graph and of the jobs")
    parser.add_argument("--hidden", type=int, default=32, help="hidden width")
    parser.add_argument("--learning-rate", type=float, default=0.01, help="rate of Adam")
    parser.add_argument(
        "--deep", action="store_true", help="5 layers with residual connections and layer normalization"
    )
    parser.add_argument(
        "--graph", type=Path, help="a graph in the NumPy layout, without edge weights, instead of road-sensor"
    )
    parser.add_argument("--steps", type=int, default=400, help="steps per job")
    parser.add_argument(
        "--workers", type=int, default=16, help="one-thread workers, each in its own namespace"
    )
    parser.add_argument(
        "--link-mbit", type=float, default=400, help="cap of each worker's link; 0 is uncapped"
    )
    parser.add_argument("--repeats", type=int, default=3, help="runs of each variant")
    parser.add_argument(
        "--variants",
        nargs="+",
        choices=[*HALOGRAPH_VARIANTS, *GLOO_VARIANTS, "kernels"],
        default=DEFAULT_VARIANTS,
        help="jobs",
    )
    parser.add_argument(
        "--reference-accuracy",
        type=float,
        help="the synchronous job's accuracy, needed if that variant is not run",
    )
    arguments = parser.parse_args()
    if "synchronous" not in arguments.variants and arguments.reference_accuracy is None:
        parser.error("--variants lacks synchronous, so --reference-accuracy is required")
    if arguments.deep and not set(arguments.variants) <= set(HALOGRAPH_VARIANTS):
        parser.error(f"--deep supports only the --variants {', '.join(HALOGRAPH_VARIANTS)}")
    arguments.binary, arguments.directory = arguments.binary.resolve(), arguments.directory.resolve()
    return arguments


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        directory = (
            prepare_graph(arguments.binary, arguments.directory, arguments.graph.resolve())
            if arguments.graph
            else prepare_road_sensor(
                arguments.binary, arguments.directory, arguments.nodes, arguments.features, arguments.seed
            )
        )
        self.graph, self.dataset = directory / "graph", directory / "dataset"
        self.peer_partitions = directory / f"peer-{arguments.workers}"
        last_partition_file = self.peer_partitions / f"partition-{arguments.workers - 1}.npz"
        if set(arguments.variants) & set(GLOO_VARIANTS) and not last_partition_file.exists():
            run_halograph(
                arguments.binary,
                "plan",
                self.dataset,
                "--workers",
                arguments.workers,
                "--output-assignment",
                self.peer_partitions,
            )
            split_graph(self.graph, self.peer_partitions, self.peer_partitions)
        self.checker = AccuracyChecker(self.graph)

    def time_kernels(self) -> Summary:
        """Runs the same partitions as threads of one process, without codec, predictor or network."""
        arguments = self.arguments
        config = {
            "hidden": arguments.hidden,
            "dropout": 0.1,
            "seed": arguments.seed,
            "steps": min(arguments.steps, KERNEL_STEP_COUNT),
        }
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: arguments.workers]))
        command = ["taskset", "-c", cores, arguments.binary.with_name("training_accuracy"), self.dataset]
        command += ["--workers", arguments.workers, "--config", json.dumps(config), "--ignore-cut-edges"]
        outcome = json.loads(subprocess.check_output(list(map(str, command))))
        return {
            "step_seconds_median": outcome["step_seconds_median"],
            "job_seconds": math.nan,
            "checked_accuracy": math.nan,
        }

    def run_variant(
        self, variant: str, cluster: Cluster, topology: Topology, output_directory: Path
    ) -> Summary:
        if variant == "kernels":
            return self.time_kernels()
        arguments = self.arguments
        flags = ["--workers", arguments.workers, "--hidden", arguments.hidden, "--steps", arguments.steps]
        flags += [
            "--dropout",
            0.1,
            "--learning-rate",
            arguments.learning_rate,
            "--seed",
            arguments.seed,
            "--evaluation-interval",
            25,
        ]
        flags += ["--checkpoint-interval", arguments.steps if variant == "no-checkpoints" else 100]
        initial_byte_count = topology.count_sent_bytes()
        if variant in GLOO_VARIANTS:
            summary = run_gloo_peer(
                topology, self.peer_partitions, flags + GLOO_VARIANTS[variant], output_directory
            )
        else:
            flags += ["--threads", 1, *HALOGRAPH_VARIANTS[variant], *(DEEP_FLAGS if arguments.deep else [])]
            summary = cluster.run_job(self.dataset, flags, output_directory)
        summary["link_bytes"] = topology.count_sent_bytes() - initial_byte_count
        summary["checked_accuracy"] = self.checker.compute_accuracy(
            output_directory / "model.safetensors", has_residuals=arguments.deep
        )
        return summary

    def run_variants(self) -> dict[str, list[Summary]]:
        arguments = self.arguments
        summaries = defaultdict(list)
        with (
            tempfile.TemporaryDirectory(dir=arguments.directory) as scratch,
            create_topology(arguments.workers) as topology,
            start_cluster(
                arguments.binary, topology, Path(scratch) / "cluster", arguments.directory
            ) as cluster,
            (arguments.directory / "runs.jsonl").open("a") as run_log,
        ):
            for index in range(arguments.workers):
                topology.set_link_rate(index, arguments.link_mbit)
            for repeat in range(arguments.repeats):
                for variant in arguments.variants:
                    summary = self.run_variant(
                        variant, cluster, topology, Path(scratch) / f"{variant}-{repeat}"
                    )
                    job_seconds, step_seconds = summary["job_seconds"], summary["step_seconds_median"]
                    print(
                        f"{variant}: {job_seconds:.2f} s, {1e3 * step_seconds:.1f} ms per step",
                        file=sys.stderr,
                    )
                    print(json.dumps({"variant": variant, **summary}), file=run_log, flush=True)
                    summaries[variant].append(summary)
        return summaries


def print_table(summaries: dict[str, list[Summary]]) -> None:
    print("variant             job s           range  step ms  p99 ms  sent MB  link MB  accuracy")
    for variant, runs in summaries.items():
        seconds = [run["job_seconds"] for run in runs]
        step_seconds, p99_seconds, link_bytes = (
            statistics.median(run.get(key, math.nan) for run in runs)
            for key in ("step_seconds_median", "step_seconds_p99", "link_bytes")
        )
        sent_bytes = runs[0].get("bytes_sent", {}).get("total", math.nan)
        print(
            f"{variant:17}{statistics.median(seconds):8.2f}{f'{min(seconds):.2f}-{max(seconds):.2f}':>16}"
            f"{1e3 * step_seconds:9.1f}{1e3 * p99_seconds:8.1f}{sent_bytes / 1e6:9.0f}{link_bytes / 1e6:9.0f}"
            f"{min(run['checked_accuracy'] for run in runs):10.4f}"
        )


def print_phases(summaries: dict[str, list[Summary]]) -> None:
    """Prints median seconds. `other` is mostly the replication and commit of the final checkpoint."""
    print(f"{'variant':17}", *(f"{name:>11}" for name in (*PHASES, "other")), sep="")
    for variant in filter(HALOGRAPH_VARIANTS.__contains__, summaries):
        rows = [
            [run["phase_seconds"].get(name, 0) for name in PHASES]
            + [run["job_seconds"] - sum(run["phase_seconds"].values())]
            for run in summaries[variant]
        ]
        medians = map(statistics.median, zip(*rows, strict=True))
        print(f"{variant:17}", *(f"{seconds:11.2f}" for seconds in medians), sep="")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    summaries = Benchmark(arguments).run_variants()
    print_phases(summaries)
    print_table(summaries)
    reference_accuracy = (
        summaries["synchronous"][0]["checked_accuracy"]
        if "synchronous" in summaries
        else arguments.reference_accuracy
    )
    for variant in filter(HALOGRAPH_VARIANTS.__contains__, summaries):
        accuracy = min(run["checked_accuracy"] for run in summaries[variant])
        if not accuracy >= reference_accuracy - MAX_ACCURACY_GAP:
            sys.exit(
                f"variant={variant} has accuracy={accuracy:.4f}, "
                f"over one point below reference_accuracy={reference_accuracy:.4f}"
            )
    runs = summaries[arguments.variants[0]]
    print(f"job_seconds {statistics.median(run['job_seconds'] for run in runs):.3f}")


if __name__ == "__main__":
    main()

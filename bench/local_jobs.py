"""Times `halograph train` on one host, checks its accuracy and compares it with `halograph plan`.

Run it from the repository's root as `python -m bench.local_jobs CASE...`. Ratios are predicted over measured.
"""

from __future__ import annotations

import argparse
import functools
import json
import math
import subprocess
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from bench.binary import add_binary_flag
from bench.main_job.accuracy import AccuracyChecker

MEMORY_POLL_SECONDS = 0.1
HEADER = (
    "case          train s  job s  step ms fresh host GiB worker MiB accuracy memory traffic step checkpoint"
)
POWER_LAW_DEGREE = 16
HUB_GRAPH_DEGREE = 20
POWER_LAW_COMMUNITY_SIZE = 1000


@dataclass(frozen=True)
class Graph:
    kind: str
    node_count: int
    feature_count: int = 32
    class_count: int = 16
    remote_edge_share: float = 0.1  # of the kind power-law


@dataclass(frozen=True)
class Case:
    graph: Graph
    worker_count: int = 16
    flags: str = "--hidden 32"
    step_count: int = 400
    checkpoint_interval: int = 100
    thread_count: int = 1
    checks_accuracy: bool = True


ROAD_GRAPH = Graph("road-sensor", 2_000_000)
CASES = {
    **{f"workers-{count}": Case(Graph("road-sensor", 20_000_000), count) for count in (32, 64, 256, 1000)},
    "wide": Case(Graph("road-sensor", 1_000_000, 256), flags="--hidden 256", step_count=50),
    "3-layers": Case(ROAD_GRAPH),
    "2-layers": Case(ROAD_GRAPH, flags="--hidden 32 --layers 2"),
    "4-layers": Case(ROAD_GRAPH, flags="--hidden 32 --layers 4"),
    "power-law": Case(Graph("power-law", 2_000_000), step_count=200),
    "hubs": Case(Graph("hubs", 5_000_000), 64),
    "odd-widths": Case(Graph("power-law", 1_000_000, 100, 47), flags="--hidden 48", step_count=200),
    "tiny": Case(Graph("road-sensor", 3000), 4),
}


def write_power_law_graph(graph: Graph, directory: Path) -> None:
    """Degrees follow a power law. The edges that leave their community prefer the hubs."""
    random = np.random.default_rng(0)
    node_count, size = graph.node_count, POWER_LAW_COMMUNITY_SIZE
    if graph.kind == "hubs":
        # Of 5 million nodes, a third are neighbors of the largest hub.
        remote_share, first = 0.8, np.arange(node_count, dtype=np.int32).repeat(HUB_GRAPH_DEGREE // 2)
        remote = random.permutation(node_count)[
            (node_count * random.random(len(first)) ** 5).astype(np.int32)
        ]
    else:
        remote_share, weights = graph.remote_edge_share, random.pareto(1.5, node_count) + 1
        first, remote = random.choice(
            node_count, (2, node_count * POWER_LAW_DEGREE // 2), p=weights / weights.sum()
        )
    local = first // size * size + random.integers(size, size=len(first))
    second = np.where(random.random(len(first)) < remote_share, remote, local)
    labels = random.integers(graph.class_count, size=node_count // size).repeat(size)
    centers = random.standard_normal((graph.class_count, graph.feature_count), np.float32)
    noise = random.standard_normal((node_count, graph.feature_count), np.float32)
    train_index, valid_index, test_index, *_ = np.split(random.permutation(node_count), 5)
    directory.mkdir()
    for name, array in {
        "edge_index": np.block([[first, second], [second, first]]).astype(np.int32),
        "features": noise + centers[labels] * 0.5 / graph.feature_count**0.5,
        "labels": labels,
        "train_index": train_index,
        "valid_index": valid_index,
        "test_index": test_index,
    }.items():
        np.save(directory / f"{name}.npy", array)


def read_available_bytes() -> int:
    fields = Path("/proc/meminfo").read_text().split()
    return int(fields[fields.index("MemAvailable:") + 1]) << 10


def measure_host_memory(command: list[str]) -> int:
    """Runs `command` and returns the largest fall of the host's available memory, sockets included."""
    initial_bytes = lowest_bytes = read_available_bytes()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            lowest_bytes = min(lowest_bytes, read_available_bytes())
            time.sleep(MEMORY_POLL_SECONDS)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return initial_bytes - lowest_bytes


@functools.lru_cache(maxsize=1)
def load_checker(graph_directory: Path) -> AccuracyChecker:
    return AccuracyChecker(graph_directory)


class Benchmark:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory

    def make_command(self, *arguments: object) -> list[str]:
        return [str(self.binary), *map(str, arguments)]

    def run_command(self, *arguments: object) -> bytes:
        return subprocess.check_output(self.make_command(*arguments))

    def prepare_graph(self, graph: Graph) -> Path:
        directory = self.directory / f"{graph.kind}-{graph.node_count}-{graph.feature_count}"
        if (directory / "dataset").exists():
            return directory
        directory.mkdir(parents=True, exist_ok=True)
        if graph.kind in ("power-law", "hubs"):
            write_power_law_graph(graph, directory / "graph")
        else:
            sizes = ["--nodes", graph.node_count, "--features", graph.feature_count]
            self.run_command("generate", "road-sensor", *sizes, "--output", directory / "graph")
        self.run_command("prepare", directory / "graph", "--output", directory / "dataset")
        return directory

    def run_case(self, case: Case, extra_flags: list[str]) -> dict[str, Any]:
        directory = self.prepare_graph(case.graph)
        flags = [directory / "dataset", "--workers", case.worker_count, "--threads", case.thread_count]
        flags += ["--steps", case.step_count, "--dropout", 0.1]
        flags += ["--checkpoint-interval", case.checkpoint_interval]
        flags += [*case.flags.split(), *extra_flags]
        plan = json.loads(self.run_command("plan", *flags, "--loopback", "--json"))
        with tempfile.TemporaryDirectory(dir=self.directory) as scratch:
            start_time = time.monotonic()
            host_bytes = measure_host_memory(self.make_command("train", *flags, "--output", scratch))
            summary = {"train_seconds": time.monotonic() - start_time, "host_bytes": host_bytes, "plan": plan}
            summary |= json.loads(Path(scratch, "summary.json").read_text())
            summary["checkpoint_count"] = math.ceil(case.step_count / case.checkpoint_interval)
            if case.checks_accuracy:
                checker = load_checker(directory / "graph")
                summary["checked_accuracy"] = checker.compute_accuracy(Path(scratch, "model.safetensors"))
        return summary


def format_row(name: str, summary: dict[str, Any]) -> str:
    plan, step_seconds = summary["plan"], summary["step_seconds_median"]
    is_stale = summary["fresh_step_count"] < summary["steps"] / 2
    step_bytes = summary[f"boundary_bytes_per_{'stale' if is_stale else 'fresh'}_step"]
    planned_bytes = sum(partition["boundary_bytes_per_step"] for partition in plan["partitions"])
    planned_checkpoint_bytes = sum(
        summary["checkpoint_count"] * partition["checkpoint_bytes"] + partition["result_bytes"]
        for partition in plan["partitions"]
    )
    worker_bytes = summary["peak_worker_memory_bytes"]
    return (
        f"{name:13}{summary['train_seconds']:8.1f}{summary['job_seconds']:7.1f}{1e3 * step_seconds:9.1f}"
        f"{summary['fresh_step_count']:6}{summary['host_bytes'] / 2**30:9.1f}{worker_bytes / 2**20:11.0f}"
        f"{summary.get('checked_accuracy', float('nan')):9.4f}{plan['memory_bytes'] / worker_bytes:7.2f}"
        f"{planned_bytes / step_bytes:8.2f}{plan['compute_seconds_per_step'] / step_seconds:5.2f}"
        f"{planned_checkpoint_bytes / summary['bytes_sent']['checkpoint']:11.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    add_binary_flag(parser)
    parser.add_argument("--directory", type=Path, default=Path("build/bench"), help="keeps graphs and runs")
    parser.add_argument("--flags", default="", help="more flags for train, such as --flags='--staleness 0'")
    parser.add_argument("--steps", type=int, help="replaces the step count of every case")
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments.binary.resolve(), arguments.directory.resolve())
    print(HEADER)
    for name in arguments.cases:
        case = replace(CASES[name], step_count=arguments.steps or CASES[name].step_count)
        summary = benchmark.run_case(case, arguments.flags.split())
        with (benchmark.directory / "local-runs.jsonl").open("a") as run_log:
            print(json.dumps({"case": name, **summary}), file=run_log)
        print(format_row(name, summary), flush=True)


if __name__ == "__main__":
    main()

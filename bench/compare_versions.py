"""Times everyday commands with this build and another, to find any that became slower.

Run it from the repository's root as `python -m bench.compare_versions BASELINE_BINARY BASELINE_CHECKOUT`.
Both versions run each command at the same time on the same cores, so that a busy host slows them equally.
"""

from __future__ import annotations

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from bench.binary import add_binary_flag
from bench.local_jobs import Graph, write_power_law_graph

NODE_COUNTS = {"small": 5000, "large": 300_000}
FEATURE_COUNT = 40
JOB_FLAGS = "--workers 2 --threads 1 --steps 100"
# Shell commands. Each runs in its version's directory, which has the datasets, and writes to $OUTPUT.
CASES = {
    **{
        model: f"$HALOGRAPH_BINARY train road --model {model} {JOB_FLAGS} --output $OUTPUT"
        for model in ("sage", "gcn", "gat", "gin")
    },
    "regression": f"$HALOGRAPH_BINARY train regression {JOB_FLAGS} --output $OUTPUT",
    "power-law": f"$HALOGRAPH_BINARY train power-law {JOB_FLAGS} --output $OUTPUT",
    "predict": "$HALOGRAPH_BINARY predict model road --output $OUTPUT",
    "export": "$HALOGRAPH_BINARY export $(cat job) --output $OUTPUT",
    **{
        f"python-{name}": f'{sys.executable} -c "import halograph; halograph.{call}"'
        for name, call in {
            "train": "train_model('road', '$OUTPUT', model='gcn', workers=2, threads=1, steps=100)",
            "predict": "predict_nodes('model', 'road', '$OUTPUT')",
            "export": "Cluster('$HALOGRAPH_CLUSTER').get_job('$(cat job)').export_results('$OUTPUT')",
        }.items()
    },
}


@dataclass(frozen=True)
class Measurement:
    wall_seconds: float
    cpu_seconds: float
    validation_metric: float


@dataclass(frozen=True)
class Version:
    binary: Path
    checkout: Path
    directory: Path

    def run_command(self, command: str, output_directory: str = "") -> float:
        """Returns the CPU seconds of the command's processes."""
        environment = os.environ | {
            "HALOGRAPH_BINARY": str(self.binary.resolve()),
            "HALOGRAPH_CLUSTER": str(self.directory / "cluster/cluster.json"),
            "PYTHONPATH": str(self.checkout.resolve() / "python/src"),
            "OUTPUT": output_directory,
        }
        with tempfile.TemporaryFile("w+") as log:
            process = subprocess.Popen(
                command, shell=True, cwd=self.directory, env=environment, stdout=log, stderr=log
            )
            _, process.returncode, usage = os.wait4(process.pid, 0)
            if process.returncode != 0:
                log.seek(0)
                raise RuntimeError(f"{command!r} failed with {self.binary}: {log.read()}")
        return usage.ru_utime + usage.ru_stime

    def measure_command(self, command: str) -> Measurement:
        with tempfile.TemporaryDirectory(dir=self.directory) as output_directory:
            start_time = time.monotonic()
            cpu_seconds = self.run_command(command, output_directory)
            wall_seconds = time.monotonic() - start_time
            summary = json.loads(Path(output_directory, "summary.json").read_text())
        return Measurement(wall_seconds, cpu_seconds, summary[summary["selection_metric"]])

    @contextmanager
    def prepare_inputs(self, graphs_directory: Path) -> Iterator[None]:
        """Makes the datasets, and a cluster with a finished job."""
        self.directory.mkdir()
        for graph in graphs_directory.iterdir():
            self.run_command(f"$HALOGRAPH_BINARY prepare {graph} --output {graph.name}")
        self.run_command("$HALOGRAPH_BINARY cluster up --directory cluster --machines 2 --coordinators 1")
        try:
            self.run_command(f"$HALOGRAPH_BINARY submit $PWD/road {JOB_FLAGS} > job")
            self.run_command(f"$HALOGRAPH_BINARY wait $(cat job) && {CASES['export']}", "model")
            yield
        finally:
            self.run_command("$HALOGRAPH_BINARY cluster down --directory cluster")


def write_graphs(binary: Path, node_count: int, directory: Path) -> None:
    directory.mkdir()
    flags = f"--nodes {node_count} --features {FEATURE_COUNT} --seed 11 --output {directory}/road"
    subprocess.run([binary, "generate", "road-sensor", *flags.split()], check=True, capture_output=True)
    for name in ("power-law", "regression"):
        write_power_law_graph(Graph("power-law", node_count, FEATURE_COUNT, 10), directory / name)
    labels_path = directory / "regression/labels.npy"
    np.save(labels_path, np.sqrt(np.load(labels_path), dtype=np.float32))


def format_row(name: str, rounds: list[list[Measurement]]) -> str:
    """Each round has the baseline's measurement and the candidate's."""
    row = f"{name:22}"
    for field in ("wall_seconds", "cpu_seconds"):
        pairs = [(getattr(baseline, field), getattr(candidate, field)) for baseline, candidate in rounds]
        ratios = [candidate / baseline for baseline, candidate in pairs]
        row += f"{field} {statistics.median(baseline for baseline, _ in pairs):6.2f}"
        row += f" x{statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})  "
    return row + "metric " + " ".join(f"{run.validation_metric:.4f}" for run in rounds[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baseline_binary", type=Path)
    parser.add_argument("baseline_checkout", type=Path, help="has the baseline's python/src")
    add_binary_flag(parser)
    parser.add_argument("--sizes", nargs="+", choices=NODE_COUNTS, default=list(NODE_COUNTS))
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--alternate", action="store_true", help="run one version after the other")
    arguments = parser.parse_args()
    for size in arguments.sizes:
        with ExitStack() as stack:
            root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            write_graphs(arguments.binary, NODE_COUNTS[size], root / "graphs")
            versions = [
                Version(arguments.baseline_binary, arguments.baseline_checkout, root / "baseline"),
                Version(arguments.binary, Path(__file__).parents[1], root / "candidate"),
            ]
            for version in versions:
                stack.enter_context(version.prepare_inputs(root / "graphs"))
            executor = stack.enter_context(ThreadPoolExecutor(1 if arguments.alternate else len(versions)))
            for name in arguments.cases:
                rounds = [
                    list(executor.map(Version.measure_command, versions, [CASES[name]] * len(versions)))
                    for _ in range(arguments.rounds)
                ]
                print(format_row(f"{size} {name}", rounds), flush=True)


if __name__ == "__main__":
    main()

"""Times each combination of layer type, width, task, optimizer, thread count and instruction set.

Usage: PYTHONPATH=python/src python -m bench.models.speed_matrix [--models sage gat] [--threads 1 8 32] [...]

Prints a Markdown table of nanoseconds per node: the median step of Halograph, of a --baseline binary and of
tuned PyTorch Geometric, which run alternately, and then the seconds of `predict`. Each graph is
road-sensor with as many features as hidden units. Unknown flags go to `train`. The peer uses Adam and
needs libjemalloc2.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np

from bench.binary import BINARY
from bench.models.speed import MODEL_FLAGS
from bench.peers import ALLOCATOR_ENVIRONMENT

ALL_MODEL_FLAGS = MODEL_FLAGS | {"gine": MODEL_FLAGS["gin"]}
INSTRUCTION_SET_ENVIRONMENTS = {
    "native": {},
    "avx2": {
        "HALOGRAPH_INSTRUCTION_SET": "avx2",
        "ATEN_CPU_CAPABILITY": "avx2",
        "MKL_ENABLE_INSTRUCTIONS": "AVX2",
        "OPENBLAS_CORETYPE": "Haswell",
    },
}
EDGE_FEATURE_COUNT = 4


class Case(NamedTuple):
    model: str
    width: int
    task: str
    optimizer: str
    threads: int
    instruction_set: str

    def run_command(self, *arguments: object, environment: dict[str, str] | None = None) -> str:
        variables = os.environ | INSTRUCTION_SET_ENVIRONMENTS[self.instruction_set] | (environment or {})
        command = list(map(str, arguments))
        result = subprocess.run(command, env=variables, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise SystemExit(f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr}")
        return result.stdout


def prepare_graph(case: Case, node_count: int, directory: Path) -> None:
    """Writes directory/graph and directory/dataset."""
    graph = directory / "graph"
    sizes = ["--nodes", node_count, "--features", case.width]
    case.run_command(BINARY, "generate", "road-sensor", *sizes, "--output", graph)
    if case.task != "multiclass":
        classes = np.load(graph / "labels.npy")
        np.save(graph / "labels.npy", np.eye(classes.max() + 1, dtype=np.float32)[classes])
    if case.model == "gine":
        shape = (np.load(graph / "edge_index.npy", mmap_mode="r").shape[1], EDGE_FEATURE_COUNT)
        np.save(graph / "edge_features.npy", np.random.default_rng(0).standard_normal(shape, np.float32))
    case.run_command(BINARY, "prepare", graph, "--task", case.task, "--output", directory / "dataset")


def measure_case(case: Case, options: argparse.Namespace, job_flags: list[str], directory: Path) -> list[str]:
    """Returns the measured cells of the case's row."""
    node_count = options.values_per_thread * case.threads // case.width
    prepare_graph(case, node_count, directory)
    flags = ["--model", case.model, *ALL_MODEL_FLAGS[case.model], "--hidden", case.width, "--dropout", 0.1]
    flags += ["--optimizer", case.optimizer, "--workers", 1, "--threads", case.threads, *job_flags]
    flags += ["--steps", options.steps, "--evaluation-interval", options.steps]
    seconds: dict[str, list[float]] = {"halograph": [], "baseline": [], "peer": []}
    first_run = directory / "halograph-0"
    for round_index in range(options.rounds):
        for name, binary in (("halograph", BINARY), ("baseline", options.baseline)):
            if binary is not None:
                run = directory / f"{name}-{round_index}"
                case.run_command(binary, "train", directory / "dataset", *flags, "--output", run)
                seconds[name].append(json.loads((run / "summary.json").read_text())["step_seconds_median"])
        if options.peer_steps > 0:
            command = [sys.executable, "-m", "bench.models.peer_step", directory / "graph", first_run]
            command += ["--threads", case.threads, "--steps", options.peer_steps, "--task", case.task]
            seconds["peer"].append(float(case.run_command(*command, environment=ALLOCATOR_ENVIRONMENT)))
    start = time.perf_counter()
    case.run_command(
        BINARY, "predict", first_run, directory / "dataset", "--output", directory / "predictions"
    )
    predict_seconds = time.perf_counter() - start
    steps = [
        f"{1e9 * statistics.median(values) / node_count:,.0f}" if values else ""
        for values in seconds.values()
    ]
    return [f"{node_count:,}", *steps, f"{predict_seconds:.2f}"]


def print_row(*cells: object) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--models", nargs="+", choices=ALL_MODEL_FLAGS, default=list(ALL_MODEL_FLAGS))
    parser.add_argument("--widths", nargs="+", type=int, default=[16, 48, 128, 512])
    parser.add_argument(
        "--tasks", nargs="+", choices=["multiclass", "multilabel", "regression"], default=["multiclass"]
    )
    parser.add_argument("--optimizers", nargs="+", default=["adam"])
    parser.add_argument("--threads", nargs="+", type=int, default=[1])
    parser.add_argument(
        "--instruction-sets", nargs="+", choices=INSTRUCTION_SET_ENVIRONMENTS, default=["native"]
    )
    parser.add_argument("--values-per-thread", type=int, default=4_000_000, help="nodes times width")
    parser.add_argument("--baseline", type=Path, help="another halograph binary")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--peer-steps", type=int, default=2, help="0 omits the peer")
    options, job_flags = parser.parse_known_args()
    columns = [*Case._fields, "nodes", "halograph", "baseline", "peer", "predict_seconds"]
    print_row(*columns)
    print_row(*["---"] * len(columns))
    for values in itertools.product(
        options.models,
        options.widths,
        options.tasks,
        options.optimizers,
        options.threads,
        options.instruction_sets,
    ):
        with tempfile.TemporaryDirectory() as directory:
            print_row(*values, *measure_case(Case(*values), options, job_flags, Path(directory)))


if __name__ == "__main__":
    main()

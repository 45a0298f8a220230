"""Times `model_step` on many shapes of model and graph, in CPU ns per node and fresh step.

Run it from the repository's root as `python -m bench.step_shapes`. It needs `model_step` beside the binary.
"""

from __future__ import annotations

import argparse
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from bench.binary import add_binary_flag
from bench.other_jobs import JOBS, prepare_dataset

# {main} and {power-law} are the datasets of those JOBS. The other shapes have synthetic graphs.
SHAPES = {
    "main": "--dataset {main} --workers 16 --steps 40",
    "main-large": "--dataset {main} --workers 4 --steps 12",
    "gcn": "--dataset {main} --workers 16 --model gcn --steps 40",
    "gin": "--dataset {main} --workers 16 --model gin --layer-norm --steps 20",
    "gat": "--dataset {main} --workers 16 --model gat --steps 12",
    "width-16": "--dataset {main} --workers 16 --hidden 16 --steps 40",
    "width-64": "--dataset {main} --workers 16 --hidden 64 --steps 16",
    "deep": "--dataset {main} --workers 16 --hidden 64 --layers 5 --residual --layer-norm --steps 8",
    "two-layers": "--dataset {main} --workers 16 --layers 2 --steps 60",
    "one-layer": "--dataset {main} --workers 16 --layers 1 --steps 200",
    "power-law": "--dataset {power-law} --workers 16 --steps 30",
    "no-locality": "--graph power-law --nodes 100000 --steps 12",
    "width-256": "--nodes 20000 --features 256 --hidden 256 --steps 6",
    "width-512": "--nodes 8000 --features 128 --hidden 512 --steps 6",
    "tiny": "--nodes 2700 --steps 500",
}
DATASET_NAMES = ("main", "power-law")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_binary_flag(parser)
    parser.add_argument(
        "--directory", type=Path, default=Path("build/bench"), help="keeps graphs between runs"
    )
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES), help="shapes to time")
    parser.add_argument("--precisions", nargs="+", default=["fp32", "mixed"], help="values of --precision")
    parser.add_argument(
        "--instruction-sets", nargs="+", default=["avx2", "avx512_bf16"], help="limits of the instruction set"
    )
    parser.add_argument("--processes", type=int, default=1, help="runs at a time")
    return parser.parse_args()


def time_step(command: list[str], instruction_set: str) -> str:
    environment = {**os.environ, "HALOGRAPH_INSTRUCTION_SET": instruction_set}
    output = subprocess.check_output(command, env=environment, text=True)
    return f"{float(re.findall(r'step_cpu=([0-9.]+)', output)[0]):.0f}"


def main() -> None:
    arguments = parse_arguments()
    binary, root = arguments.binary.resolve(), arguments.directory.resolve()
    root.mkdir(parents=True, exist_ok=True)
    datasets = {name: prepare_dataset(binary, root, JOBS[name].graph) for name in DATASET_NAMES}
    columns = list(product(arguments.instruction_sets, arguments.precisions))
    print("shape", *("/".join(column) for column in columns))

    def time_shape(shape: str) -> list[str]:
        flags = [flag.format_map(datasets) for flag in SHAPES[shape].split()]
        command = [str(binary.with_name("model_step")), "--fresh", *flags, "--precision"]
        # Attention has no other precision.
        return [
            time_step([*command, precision], instruction_set)
            if shape != "gat" or precision == "fp32"
            else "-"
            for instruction_set, precision in columns
        ]

    with ThreadPoolExecutor(arguments.processes) as executor:
        for shape, times in zip(arguments.shapes, executor.map(time_shape, arguments.shapes), strict=True):
            print(shape, *times, flush=True)


if __name__ == "__main__":
    main()

"""Compares the time and disk space of deriving a dataset with those of preparing a road-sensor graph."""

import argparse
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from bench.binary import add_binary_flag


def write_changes(directory: Path, node_count: int) -> None:
    random = np.random.default_rng(0)
    speeds = random.normal(60, 15, node_count).astype(np.float32)
    rows = random.permutation(node_count)
    np.save(directory / "speed.npy", speeds)
    table = np.column_stack([rows, speeds[rows]])
    np.savetxt(directory / "speed.csv", table, "%d,%.4f", header="id,label", comments="")


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_command(command: list[str], output_directory: Path) -> str:
    shutil.rmtree(output_directory, ignore_errors=True)
    start_time, start_cpu_seconds = time.monotonic(), get_child_cpu_seconds()
    subprocess.run(
        [*command, "--output", output_directory], cwd=output_directory.parent, check=True, capture_output=True
    )
    seconds, cpu_seconds = time.monotonic() - start_time, get_child_cpu_seconds() - start_cpu_seconds
    byte_count = sum(path.stat().st_size for path in output_directory.iterdir())
    return f"{seconds:6.2f} s {cpu_seconds:6.2f} CPU s {byte_count / 1e6:8.1f} MB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_flag(parser)
    parser.add_argument("--nodes", type=int, default=5_000_000)
    parser.add_argument("--features", type=int, default=32)
    parser.add_argument("--threads", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    binary = str(arguments.binary.absolute())
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        sizes = [f"--nodes={arguments.nodes}", f"--features={arguments.features}"]
        subprocess.run(
            [binary, "generate", "road-sensor", *sizes, "--output", directory / "graph"], check=True
        )
        write_changes(directory, arguments.nodes)
        changes = ["--labels speed.npy", "--labels speed.csv", "--redraw-split", "--add-features speed.npy"]
        cases = [("graph", "dataset"), *((f"dataset {change}", "derived") for change in changes)]
        for flags, output_name in cases * arguments.repeats:
            command = [binary, "prepare", *flags.split(), f"--threads={arguments.threads}"]
            print(f"prepare {flags:34}{measure_command(command, directory / output_name)}", flush=True)


if __name__ == "__main__":
    main()

"""Times prepare on road-sensor graphs of several sizes, and checks each dataset against its input.

A sum of hashes over all edges, and one over all nodes, must be the same for the input and for the dataset,
which is read as docs/reference/dataset-format.md specifies. The kernel enforces the memory limit
(RLIMIT_DATA).
"""

import argparse
import json
import os
import resource
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bench.binary import add_binary_flag

VALUES_PER_TASK = 1 << 22


def sum_pair_hashes(left: NDArray[Any], right: NDArray[Any]) -> int:
    values = left.astype(np.uint64) << np.uint64(32) ^ right.astype(np.uint64)
    for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
        values = (values ^ values >> np.uint64(29)) * np.uint64(multiplier)
    return int(values.sum())


def sum_over_ranges(count: int, range_size: int, sum_range: Callable[[slice], int]) -> int:
    ranges = (slice(begin, min(begin + range_size, count)) for begin in range(0, count, range_size))
    with ThreadPoolExecutor(16) as executor:
        return sum(executor.map(sum_range, ranges)) % 2**64


def sum_node_hashes(rows: NDArray[Any], labels: NDArray[Any], features: NDArray[Any]) -> int:
    words = np.column_stack([labels.astype(np.uint32), features.view(np.uint32)])
    return sum_pair_hashes(rows[:, None], words + np.arange(words.shape[1], dtype=np.uint32))


def hash_input(directory: Path) -> tuple[int, int]:
    edges, labels, features = (
        np.load(directory / f"{name}.npy", mmap_mode="r") for name in ("edge_index", "labels", "features")
    )
    return (
        sum_over_ranges(edges.shape[1], VALUES_PER_TASK, lambda part: sum_pair_hashes(*edges[:, part])),
        sum_over_ranges(
            len(labels),
            VALUES_PER_TASK // features.shape[1],
            lambda part: sum_node_hashes(np.arange(part.start, part.stop), labels[part], features[part]),
        ),
    )


def hash_dataset(directory: Path, node_count: int) -> tuple[int, int]:
    table_bytes = (directory / "shards.bin").read_bytes()
    table = np.frombuffer(table_bytes[len(table_bytes) % 32 :], "<i8").reshape(-1, 4)
    first_nodes, first_edges = (np.concatenate([[0], np.cumsum(table[:, column])]) for column in (0, 1))
    nodes = np.memmap(directory / "nodes.bin", "<u4", "r").reshape(node_count, -1)
    edge_words = np.memmap(directory / "edges.bin", "<u4", "r")
    rows = np.array(nodes[:, 0])
    features = nodes[:, 3:]
    if (directory / "features_0.bin").exists():
        features = np.memmap(directory / "features_0.bin", "<u4", "r").reshape(node_count, -1)

    def sum_shard_edges(part: slice) -> int:
        shard = part.start
        block = edge_words[first_nodes[shard] + first_edges[shard] :]
        degrees, sources = np.split(block[: table[shard, 0] + table[shard, 1]], [table[shard, 0]])
        return sum_pair_hashes(rows[sources], np.repeat(rows[first_nodes[shard] :][: len(degrees)], degrees))

    return (
        sum_over_ranges(len(table), 1, sum_shard_edges),
        sum_over_ranges(
            node_count,
            VALUES_PER_TASK // nodes.shape[1],
            lambda part: sum_node_hashes(rows[part], nodes[part, 2], features[part]),
        ),
    )


def run_prepare(binary: Path, directory: Path, limit_bytes: int) -> str:
    """Returns the table cells for wall time, processor time, peak memory and peak disk use."""
    command: list[str | Path] = [binary, "prepare", directory / "input", "--output", directory / "dataset"]
    peak_memory_kib, initial_disk_bytes = 0, shutil.disk_usage(directory).used
    peak_disk_bytes = initial_disk_bytes
    start_time, start_usage = time.monotonic(), os.times()
    process = subprocess.Popen([*command, "--memory-limit", str(limit_bytes)], stdout=subprocess.DEVNULL)
    resource.prlimit(process.pid, resource.RLIMIT_DATA, (limit_bytes, limit_bytes))
    while process.poll() is None:
        for line in Path(f"/proc/{process.pid}/status").read_text().splitlines():
            if line.startswith("VmHWM:"):
                peak_memory_kib = int(line.split()[1])
        peak_disk_bytes = max(peak_disk_bytes, shutil.disk_usage(directory).used)
        time.sleep(0.05)
    if process.returncode != 0:
        raise RuntimeError(f"prepare exited with status {process.returncode}")
    processor_seconds = sum(os.times()[2:4]) - sum(start_usage[2:4])
    return (
        f"{time.monotonic() - start_time:.1f} | {processor_seconds:.0f} | {peak_memory_kib / 2**20:.2f} "
        f"| {(peak_disk_bytes - initial_disk_bytes) / 1e9:.1f}"
    )


def measure_graph(arguments: argparse.Namespace, node_count: int, directory: Path) -> str:
    sizes = ["--nodes", str(node_count), "--features", str(arguments.features)]
    command = [arguments.binary, "generate", "road-sensor", *sizes, "--output", directory / "input"]
    subprocess.run(command, check=True, capture_output=True)
    cells = run_prepare(arguments.binary, directory, int(arguments.memory_limit_gib * 2**30))
    if hash_input(directory / "input") != hash_dataset(directory / "dataset", node_count):
        raise RuntimeError(f"the dataset of {node_count} nodes differs from its input")
    command = [arguments.binary, "plan", directory / "dataset", "--workers", "64", "--json"]
    plan = json.loads(subprocess.check_output(command))
    return (
        f"| {node_count:,} | {plan['edge_count']:,} | {cells} | {plan['boundary_node_share']:.1%} "
        f"| {plan['cut_edge_share']:.2%} | {plan['load_imbalance']:.3f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", nargs="+", type=int, default=[1_000_000, 5_000_000, 20_000_000])
    parser.add_argument("--features", type=int, default=32)
    parser.add_argument("--memory-limit-gib", type=float, default=4)
    parser.add_argument("--scratch-directory", type=Path)
    add_binary_flag(parser)
    arguments = parser.parse_args()
    print("| Nodes | Edges | Seconds | Core-seconds | Memory, GiB | Disk, GB | Boundary | Cut | Imbalance |")
    print("|---" * 9 + "|")
    for node_count in arguments.nodes:
        with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as directory:
            print(measure_graph(arguments, node_count, Path(directory)), flush=True)


if __name__ == "__main__":
    main()

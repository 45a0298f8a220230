"""Times prepare on the road-sensor graph as CSV or Parquet tables with unsorted IDs, without a page cache.

Every half second, the input and the command's open files are synced and evicted from the page cache, as if
they exceeded the memory. Each dataset is checked against the generated graph, as in measure_scaling.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from bench.binary import add_binary_flag
from bench.prepare.measure_scaling import hash_dataset, sum_node_hashes, sum_pair_hashes

VALUES_PER_PART = 1 << 23
PARQUET_PROGRAM = """
import sys, halograph
halograph.prepare_parquet(sys.argv[1], edges=sys.argv[2], nodes=sys.argv[3], memory_limit=sys.argv[4])
"""


def write_tables(arguments: argparse.Namespace, node_count: int, directory: Path) -> tuple[int, int]:
    """Writes `directory`/input, and returns the hashes that `hash_dataset` must give."""
    sizes = ["--nodes", str(node_count), "--features", str(arguments.features)]
    command = [arguments.binary, "generate", "road-sensor", *sizes, "--output", directory / "arrays"]
    subprocess.run(command, check=True, capture_output=True)
    edges, labels, features = (
        np.load(directory / "arrays" / f"{name}.npy", mmap_mode="r")
        for name in ("edge_index", "labels", "features")
    )
    ids = pa.array(np.random.default_rng(0).integers(-(2**63), 2**63, node_count))
    dataset_rows = np.argsort(np.argsort(ids.to_numpy()))
    if arguments.text_ids:
        ids = pc.binary_join_element_wise("road", ids.cast(pa.string()), "/")
        dataset_rows = np.arange(node_count)
    part_count = (features.size + edges.size) // VALUES_PER_PART + 1

    def write_part(role: str, index: int, columns: dict[str, Any]) -> None:
        path = directory / "input" / role / f"part-{index:05d}.{arguments.format}"
        path.parent.mkdir(parents=True, exist_ok=True)
        if arguments.format == "csv":
            pyarrow.csv.write_csv(pa.table(columns), path)
        else:
            pyarrow.parquet.write_table(pa.table(columns), path, use_dictionary=False)

    def write_parts(index: int) -> tuple[int, int]:
        sources, destinations = np.array_split(edges, part_count, axis=1)[index]
        write_part("edges", index, {"source": ids.take(sources), "destination": ids.take(destinations)})
        rows = slice(node_count * index // part_count, node_count * (index + 1) // part_count)
        columns = {f"x_{column}": values for column, values in enumerate(features[rows].T.copy())}
        write_part("nodes", index, {"id": ids[rows], "label": labels[rows], **columns})
        return (
            sum_pair_hashes(dataset_rows[sources], dataset_rows[destinations]),
            sum_node_hashes(dataset_rows[rows], labels[rows], features[rows]),
        )

    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), 8)) as executor:
        edge_hashes, node_hashes = zip(*executor.map(write_parts, range(part_count)), strict=True)
    shutil.rmtree(directory / "arrays")
    return sum(edge_hashes) % 2**64, sum(node_hashes) % 2**64


def evict_files(paths: Iterable[Path]) -> int:
    """Returns the disk space of the regular files among `paths`."""
    file_bytes = {}
    for path in paths:
        with contextlib.suppress(OSError), path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            status = os.fstat(file.fileno())
            file_bytes[status.st_ino] = status.st_blocks * 512
    return sum(file_bytes.values())


def inspect_process(process_id: int, directory: Path) -> tuple[list[Path], int]:
    """Returns the open files below `directory` and the anonymous memory of a process and its children."""
    process_directory = Path("/proc", str(process_id))
    paths, memory_bytes = [], 0
    with contextlib.suppress(OSError):
        _, resident_pages, file_pages, *_ = map(int, (process_directory / "statm").read_text().split())
        memory_bytes = (resident_pages - file_pages) * os.sysconf("SC_PAGE_SIZE")
        for child_id in (process_directory / f"task/{process_id}/children").read_text().split():
            child_paths, child_bytes = inspect_process(int(child_id), directory)
            paths += child_paths
            memory_bytes += child_bytes
        paths += [path for path in process_directory.glob("fd/*") if directory in path.readlink().parents]
    return paths, memory_bytes


def run_prepare(arguments: argparse.Namespace, binary: Path, directory: Path) -> str:
    """Returns the table cells from the input's size on."""
    edges, nodes, output = directory / "input/edges", directory / "input/nodes", directory / "output/dataset"
    limit = f"{arguments.memory_limit_mib}MiB"
    command: list[str | Path] = [sys.executable, "-c", PARQUET_PROGRAM, output, edges, nodes, limit]
    if arguments.format == "csv":
        command = [binary, "prepare", edges, "--nodes", nodes, "--output", output, "--memory-limit", limit]
    output.parent.mkdir()
    input_bytes = evict_files((directory / "input").rglob("*"))
    peak_memory_bytes = peak_disk_bytes = 0
    start_time = time.monotonic()
    with (directory / "log").open("w") as log:
        environment = {**os.environ, "HALOGRAPH_BINARY": str(binary)}
        process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(lambda: (*os.wait4(process.pid, 0), time.monotonic()))
        while not result.done():
            time.sleep(0.5)
            paths, memory_bytes = inspect_process(process.pid, output.parent)
            peak_memory_bytes = max(peak_memory_bytes, memory_bytes)
            if not arguments.keep_page_cache:
                evict_files((directory / "input").rglob("*"))
                peak_disk_bytes = max(peak_disk_bytes, evict_files([*paths, *list_files(output.parent)]))
    _, status, usage, end_time = result.result()
    if status != 0:
        raise RuntimeError(f"prepare failed: {(directory / 'log').read_text()}")
    return (
        f"{input_bytes / 1e9:.2f} | {end_time - start_time:.1f} | {usage.ru_utime + usage.ru_stime:.1f} "
        f"| {peak_memory_bytes >> 20} | {peak_disk_bytes / 1e9:.2f} "
        f"| {(usage.ru_inblock + usage.ru_oublock) * 512 / 1e9:.1f}"
    )


def list_files(directory: Path) -> list[Path]:
    """Unlike Path.rglob, os.walk skips a directory that is removed meanwhile."""
    return [Path(parent, name) for parent, _, names in os.walk(directory) for name in names]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", nargs="+", type=int, default=[230_000, 2_300_000])
    parser.add_argument("--features", type=int, default=256)
    parser.add_argument("--format", choices=["csv", "parquet"], default="csv")
    parser.add_argument("--text-ids", action="store_true")
    parser.add_argument("--memory-limit-mib", type=int, default=600)
    parser.add_argument("--keep-page-cache", action="store_true")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--baseline", type=Path, help="another binary, which runs alternately")
    parser.add_argument("--scratch-directory", type=Path)
    add_binary_flag(parser)
    arguments = parser.parse_args()
    print("| Binary | Nodes | Input, GB | Seconds | Core-seconds | Memory, MiB | Disk, GB | I/O, GB |")
    print("|---" * 8 + "|")
    for node_count in arguments.nodes:
        with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as name:
            directory = Path(name).resolve()
            expected_hashes = write_tables(arguments, node_count, directory)
            for binary in filter(None, [arguments.baseline, arguments.binary] * arguments.runs):
                cells = run_prepare(arguments, binary, directory)
                if hash_dataset(directory / "output/dataset", node_count) != expected_hashes:
                    raise RuntimeError(f"the dataset of {node_count} nodes differs from its input")
                shutil.rmtree(directory / "output")
                print(f"| {binary} | {node_count:,} | {cells} |", flush=True)


if __name__ == "__main__":
    main()

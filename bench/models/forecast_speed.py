"""Times a forecasting step against PyTorch Geometric on the same cores, and the reading of its windows.

Usage: python -m bench.models.forecast_speed DIRECTORY [--nodes N] [--threads T] [--systems halograph peer]

DIRECTORY keeps the generated graph and its dataset. The model is an input projection, two residual GraphSAGE
layers and a linear head, on a window of 12 steps. The peer gets its best form: nodes in reverse Cuthill-McKee
order, a CSR adjacency, and its inputs ready in memory. It needs libjemalloc2.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
import warnings
from pathlib import Path

import numpy as np

from bench.binary import add_binary_flag
from bench.peers import ALLOCATOR_ENVIRONMENT

STEP_COUNT = 12  # of the window and of the horizon


def prepare_inputs(options: argparse.Namespace) -> None:
    if not (options.directory / "dataset").exists():
        graph = options.directory / "graph"
        sizes = ["--nodes", options.nodes, "--time-steps", 288, "--reading-share", options.reading_share]
        for arguments in (
            ["generate", "road-sensor", *sizes, "--features", options.features, "--output", graph],
            ["prepare", graph, "--output", options.directory / "dataset"],
        ):
            subprocess.run([options.binary, *map(str, arguments)], check=True, capture_output=True)


def read_thread_seconds(directory: Path) -> dict[tuple[str, str], float]:
    """Returns the CPU time of each thread of the workers in `directory`, by its ID and its name."""
    seconds = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_bytes().decode(errors="replace").split("\0")
            if "worker" in command and any(str(directory) in argument for argument in command):
                for thread in (process / "task").iterdir():
                    name = (thread / "comm").read_text().strip()
                    seconds[thread.name, name] = int((thread / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            continue  # The process has ended.
    return seconds


def measure_halograph(options: argparse.Namespace) -> str:
    run = options.directory / "run"
    flags = ["--workers", options.workers, "--threads", options.threads // options.workers, "--overwrite"]
    flags += [
        "--input-projection",
        "--residual",
        "--layers",
        2,
        "--linear-head",
        "on",
        "--hidden",
        options.width,
    ]
    flags += ["--batch-size", 1, "--time-features", "day", "--steps", options.steps]
    flags += ["--evaluation-windows", 1, "--evaluation-interval", options.steps]
    command = [options.binary, "train", options.directory / "dataset", "--output", run, *map(str, flags)]
    thread_seconds: dict[tuple[str, str], float] = {}
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None:
            thread_seconds |= read_thread_seconds(run)
            time.sleep(0.1)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    summary = json.loads((run / "summary.json").read_text())
    # The evaluation reads four more windows.
    read_seconds = sum(value for (_, name), value in thread_seconds.items() if name == "series") / (
        options.steps + 4
    )
    return (
        f"halograph step {summary['step_seconds_median']:.4f} s, "
        f"reading {read_seconds:.4f} core seconds per window, "
        f"{read_seconds / options.threads / summary['step_seconds_median']:.1%} of the step's; "
        f"test MAE {summary['test_mae']:.2f}, last value {summary['last_value_test_mae']:.2f}; "
        f"memory {summary['peak_worker_memory_bytes'] >> 20} MiB, "
        f"reserved {summary['estimated_worker_memory_bytes'] >> 20}"
    )


def measure_peer(options: argparse.Namespace) -> str:
    import scipy.sparse
    import scipy.sparse.csgraph
    import torch
    from torch_geometric.nn import SAGEConv
    from torch_geometric.utils import to_torch_csr_tensor

    warnings.simplefilter("ignore")
    torch.set_num_threads(options.threads)
    edges, features, series, sensors = (
        np.load(options.directory / f"graph/{name}.npy", mmap_mode="r")
        for name in ("edge_index", "features", "series", "series_node_index")
    )
    matrix = scipy.sparse.csr_matrix((np.ones(edges.shape[1], bool), edges), (len(features), len(features)))
    order = scipy.sparse.csgraph.reverse_cuthill_mckee(matrix)
    new_ids = np.argsort(order)
    adjacency = to_torch_csr_tensor(torch.as_tensor(new_ids[edges]).flip(0), size=len(features))
    readings = torch.full((len(features), 2 * STEP_COUNT), torch.nan)
    readings[new_ids[sensors]] = torch.as_tensor((series[: 2 * STEP_COUNT].T - 80) / 15)
    window, targets = readings.split(STEP_COUNT, dim=1)  # type: ignore[no-untyped-call]
    inputs = torch.cat(
        [
            torch.as_tensor(features[order]),
            window.nan_to_num(),
            ~window.isnan(),
            torch.ones(len(features), 2),
        ],
        1,
    )
    rows = torch.as_tensor(np.sort(new_ids[sensors]))
    mask, targets = ~targets[rows].isnan(), targets[rows].nan_to_num()

    projection, head = (
        torch.nn.Linear(inputs.shape[1], options.width),
        torch.nn.Linear(options.width, STEP_COUNT),
    )
    layers = [SAGEConv(options.width, options.width) for _ in range(2)]
    optimizer = torch.optim.Adam(torch.nn.ModuleList([projection, *layers, head]).parameters(), fused=True)
    seconds = []
    for _ in range(4):
        start = time.perf_counter()
        optimizer.zero_grad()
        hidden = projection(inputs).relu()
        for layer in layers:
            hidden = (hidden + layer(hidden, adjacency)).relu()
        (((head(hidden[rows]) - targets).abs() * mask).sum() / mask.sum()).backward()
        optimizer.step()
        seconds.append(time.perf_counter() - start)
    return f"peer step {statistics.median(seconds[1:]):.4f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--systems", nargs="*", choices=["halograph", "peer"], default=["halograph", "peer"])
    defaults = {"nodes": 1_000_000, "features": 8, "width": 32, "threads": 1, "workers": 1, "steps": 20}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--reading-share", type=float, default=1)
    add_binary_flag(parser)
    options = parser.parse_args()
    prepare_inputs(options)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.threads])
    if "halograph" in options.systems:
        print(measure_halograph(options), flush=True)
    if options.systems == ["peer"] and os.environ.items() >= ALLOCATOR_ENVIRONMENT.items():
        print(measure_peer(options))
    elif "peer" in options.systems:
        command = [sys.executable, "-m", "bench.models.forecast_speed", *sys.argv[1:], "--systems", "peer"]
        subprocess.run(command, env=os.environ | ALLOCATOR_ENVIRONMENT, check=True)


if __name__ == "__main__":
    main()

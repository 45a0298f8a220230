"""Times a training step of captured models against PyTorch Geometric, alternately and on the same cores.

Usage: PYTHONPATH=python/src python -m bench.models.captured_speed [--nodes N] [--threads T] [--models ...]

The graph's edges join nearby node indices and are sorted by destination, which favors neither side. The peer
needs libjemalloc2. A model whose peer would exceed --peer-gigabytes gets a smaller graph.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import halograph
import torch
from torch_geometric.data import Data

from bench.models.speed import describe_seconds, measure_halograph
from bench.models.user_models import COMMON_LAYERS, LAYERS, build_model
from bench.peers import ALLOCATOR_ENVIRONMENT

FEATURE_COUNT, EDGE_FEATURE_COUNT, CLASS_COUNT = 32, 4, 16
PROBE_NODE_COUNT = 50_000


def generate_graph(node_count: int, degree: int) -> Data:
    torch.manual_seed(0)
    destinations = torch.randint(node_count, (node_count * degree,)).sort().values
    sources = (destinations + (500 * torch.randn(len(destinations))).long()) % node_count
    features = torch.randn(node_count, FEATURE_COUNT)
    is_training = torch.rand(node_count) < 0.5
    return Data(
        features,
        torch.stack([sources, destinations]),
        torch.randn(len(sources), EDGE_FEATURE_COUNT),
        features[:, :CLASS_COUNT].argmax(dim=1),
        train_mask=is_training,
        val_mask=~is_training,
    )


def measure_peer_step(module: torch.nn.Module, data: Data, step_count: int) -> float:
    optimizer = torch.optim.Adam(module.parameters(), lr=0.01, fused=True)
    seconds = []
    for _ in range(step_count + 1):
        start = time.perf_counter()
        optimizer.zero_grad()
        scores = module(data.x, data.edge_index, data.edge_attr)[data.train_mask]
        torch.autograd.backward(torch.nn.functional.cross_entropy(scores, data.y[data.train_mask]))
        optimizer.step()
        seconds.append(time.perf_counter() - start)
    return statistics.median(seconds[1:])


def read_peak_bytes() -> int:
    """Unlike ru_maxrss, it excludes the peak of the parent process."""
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0])


def run_peer(name: str, node_count: int) -> tuple[float, int]:
    """Returns the seconds of a step and the peak bytes of the graph and the model, from a new process."""
    command = [sys.executable, "-m", "bench.models.captured_speed", *sys.argv[1:]]
    command += ["--peer", name, "--nodes", str(node_count)]
    seconds, byte_count = json.loads(subprocess.check_output(command, env=os.environ | ALLOCATOR_ENVIRONMENT))
    return seconds, byte_count


def compare_steps(name: str, module: torch.nn.Module, options: argparse.Namespace, directory: Path) -> str:
    bytes_per_node = run_peer(name, PROBE_NODE_COUNT)[1] / PROBE_NODE_COUNT
    node_count = min(options.nodes, int(round(options.peer_gigabytes * 1e9 / bytes_per_node, -4)))
    data = generate_graph(node_count, options.degree)
    dataset = Path(halograph.prepare_pyg_data(data, directory / "dataset", quiet=True))
    model = halograph.export_model(module, data, directory / "model")
    flags = ("--model", model, "--threads", options.threads, "--overwrite")
    seconds, peer_results = [], []
    for _ in range(options.rounds):
        seconds.append(measure_halograph(options, dataset, directory / "run", *flags))
        peer_results.append(run_peer(name, node_count))
    peer_seconds, peer_bytes = zip(*peer_results, strict=True)
    return (
        f"{name} nodes {node_count} ms: halograph {describe_seconds(seconds)} "
        f"peer {describe_seconds(list(peer_seconds))} in {max(peer_bytes) / 1e9:.1f} GB "
        f"ratio {statistics.median(peer_seconds) / statistics.median(seconds):.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", nargs="+", choices=LAYERS, default=list(COMMON_LAYERS))
    for name, default in {"nodes": 1_000_000, "degree": 10, "width": 64, "threads": 1, "rounds": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--peer-gigabytes", type=float, default=20)
    parser.add_argument("--peer", choices=LAYERS, help="only measure this model's step in PyTorch")
    parser.set_defaults(clock="wall", steps=5)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    sizes = (FEATURE_COUNT, EDGE_FEATURE_COUNT, CLASS_COUNT, options.width)
    if options.peer:
        initial_bytes, data = read_peak_bytes(), generate_graph(options.nodes, options.degree)
        seconds = measure_peer_step(build_model(options.peer, *sizes), data, step_count=2)
        print([seconds, read_peak_bytes() - initial_bytes])
        return
    for name in options.models:
        with tempfile.TemporaryDirectory() as directory:
            print(compare_steps(name, build_model(name, *sizes), options, Path(directory)), flush=True)


if __name__ == "__main__":
    main()

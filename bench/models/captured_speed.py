"""Times a training step of captured models against PyTorch Geometric, alternately and on the same cores.

Usage: PYTHONPATH=python/src python -m bench.models.captured_speed [--nodes N] [--threads T] [--models ...]

The graph's edges join nearby node indices and are sorted by destination, which favors neither side. The peer
needs libjemalloc2.
"""

import argparse
import os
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", nargs="+", choices=LAYERS, default=list(COMMON_LAYERS))
    for name, default in {"nodes": 1_000_000, "degree": 10, "width": 64, "threads": 1, "rounds": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--peer", choices=LAYERS, help="only print the seconds of this model's step in PyTorch"
    )
    parser.set_defaults(clock="wall", steps=5)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    data = generate_graph(options.nodes, options.degree)
    sizes = (FEATURE_COUNT, EDGE_FEATURE_COUNT, CLASS_COUNT, options.width)
    if options.peer:
        print(measure_peer_step(build_model(options.peer, *sizes), data, step_count=2))
        return
    with tempfile.TemporaryDirectory() as directory:
        dataset = halograph.prepare_pyg_data(data, Path(directory, "dataset"), quiet=True)
        for name in options.models:
            model = halograph.export_model(build_model(name, *sizes), data, Path(directory, "model"))
            flags = ("--model", model, "--threads", options.threads, "--overwrite")
            command = [sys.executable, "-m", "bench.models.captured_speed", *sys.argv[1:], "--peer", name]
            seconds, peer_seconds = [], []
            for _ in range(options.rounds):
                seconds.append(measure_halograph(options, Path(dataset), Path(directory, "run"), *flags))
                peer_seconds.append(
                    float(subprocess.check_output(command, env=os.environ | ALLOCATOR_ENVIRONMENT))
                )
            print(
                f"{name} ms: halograph {describe_seconds(seconds)} peer {describe_seconds(peer_seconds)} "
                f"ratio {statistics.median(peer_seconds) / statistics.median(seconds):.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main()

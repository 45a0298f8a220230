"""Prints the test metric of a job on node pairs at its best step, beside that of PyTorch Geometric.

Usage: PYTHONPATH=python/src python -m bench.models.pair_accuracy GRAPH_DIRECTORY [--seeds N] [FLAG ...]

The flags are those of `halograph train`.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import torch

from bench.binary import add_binary_flag
from bench.models.pair_peer import PairPeer


def train_peer(peer: PairPeer, config: dict[str, Any]) -> float:
    evaluations = []
    for step in range(1, config["steps"] + 1):
        peer.run_step()
        if step % config["evaluation_interval"] == 0:
            evaluations.append((peer.compute_metric("valid"), peer.compute_metric("test")))
    return (min(evaluations) if peer.is_regression else max(evaluations))[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("graph_directory", type=Path)
    parser.add_argument("--seeds", type=int, default=5)
    add_binary_flag(parser)
    options, flags = parser.parse_known_args()
    torch.set_num_threads(1)
    results: dict[str, list[float]] = {"halograph": [], "peer": []}
    for seed in range(options.seeds):
        with tempfile.TemporaryDirectory() as directory:
            run_directory = Path(directory) / "run"
            command = [options.binary, "train", options.graph_directory, "--output", run_directory, *flags]
            subprocess.run([*command, f"--seed={seed}"], check=True, stdout=subprocess.DEVNULL)
            summary = json.loads((run_directory / "summary.json").read_text())
            torch.manual_seed(seed)
            peer = PairPeer(options.graph_directory, run_directory)
        results["halograph"].append(
            summary["best_metrics"]["test_rmse" if peer.is_regression else "test_roc_auc"]
        )
        results["peer"].append(train_peer(peer, summary["config"]))
    for name, values in results.items():
        print(f"{name} mean {np.mean(values):.4g} of", *(f"{value:.4g}" for value in values))


if __name__ == "__main__":
    main()

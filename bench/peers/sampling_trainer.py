"""Mini-batch 3-layer GraphSAGE with DGL's neighbor sampling, in one process that holds the whole graph.

It trains until a sample of the validation nodes reaches --target-accuracy, then predicts every node with an
exact forward pass. It uses no network and saves no checkpoints. Prints one JSON line.
"""

from __future__ import annotations

import argparse
import itertools
import json
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import dgl
import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

VALIDATION_SAMPLE_SIZE = 10_000
EVALUATION_INTERVAL = 50


def compute_logits(
    layers: torch.nn.ModuleList, blocks: Sequence[Any], rows: Tensor, dropout: float
) -> Tensor:
    for index, (layer, block) in enumerate(zip(layers, blocks, strict=True)):
        if index > 0:
            rows = functional.dropout(rows.relu_(), dropout, training=dropout > 0)
        rows = layer(block, rows)
    return rows


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("graph", type=Path, help="a directory in the NumPy layout")
    parser.add_argument("--target-accuracy", type=float, required=True)
    parser.add_argument(
        "--timeout", type=float, default=300, help="seconds of training after which it gives up"
    )
    parser.add_argument("--threads", type=int, default=16)
    parser.add_argument("--hidden", type=int, default=32)
    parser.add_argument("--dropout", type=float, default=0.1)
    parser.add_argument("--learning-rate", type=float, default=0.01)
    parser.add_argument("--batch-size", type=int, default=1024)
    parser.add_argument("--fanouts", type=int, nargs=3, default=[15, 15, 15])
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    torch.set_num_threads(arguments.threads)
    torch.manual_seed(0)
    features, labels, train_index, validation_index, edges = (
        torch.from_numpy(np.load(arguments.graph / f"{name}.npy"))
        for name in ("features", "labels", "train_index", "valid_index", "edge_index")
    )
    labels, train_index, validation_index, edges = (
        x.long() for x in (labels, train_index, validation_index, edges)
    )
    graph = dgl.graph((edges[0], edges[1]), num_nodes=len(features)).formats("csc")
    graph.create_formats_()

    start_time = time.perf_counter()
    widths = [features.shape[1], arguments.hidden, arguments.hidden, int(labels.max()) + 1]
    layers = torch.nn.ModuleList(dgl.nn.SAGEConv(*pair, "mean") for pair in itertools.pairwise(widths))
    optimizer = torch.optim.Adam(layers.parameters(), lr=arguments.learning_rate)
    sampler = dgl.dataloading.NeighborSampler(arguments.fanouts)
    sample = validation_index[torch.randperm(len(validation_index))[:VALIDATION_SAMPLE_SIZE]]
    sample_inputs, _, sample_blocks = dgl.dataloading.MultiLayerFullNeighborSampler(3).sample(graph, sample)
    sample_features = features[sample_inputs]
    step_count, sample_accuracy = 0, 0.0
    while (
        sample_accuracy < arguments.target_accuracy and time.perf_counter() - start_time < arguments.timeout
    ):
        for _ in range(EVALUATION_INTERVAL):
            seeds = torch.unique(train_index[torch.randint(len(train_index), (arguments.batch_size,))])
            inputs, _, blocks = sampler.sample(graph, seeds)
            optimizer.zero_grad()
            logits = compute_logits(layers, blocks, features.index_select(0, inputs), arguments.dropout)
            functional.cross_entropy(logits, labels[seeds]).backward()  # type: ignore[no-untyped-call]
            optimizer.step()
        step_count += EVALUATION_INTERVAL
        with torch.no_grad():
            predictions = compute_logits(layers, sample_blocks, sample_features, 0).argmax(1)
        sample_accuracy = (predictions == labels[sample]).float().mean().item()
    with torch.no_grad():
        predictions = compute_logits(layers, [graph] * 3, features, 0).argmax(1)
    summary = {
        "job_seconds": time.perf_counter() - start_time,
        "step_count": step_count,
        "validation_accuracy": (predictions == labels)[validation_index].float().mean().item(),
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()

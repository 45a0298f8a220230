"""An exact GraphSAGE forward pass over exported weights that shares no code with the trainer."""

from __future__ import annotations

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import scipy.sparse
from numpy.typing import NDArray
from safetensors.numpy import load_file

Matrix = NDArray[np.float32]
LAYER_NORM_EPSILON = 1e-5


class AccuracyChecker:
    """Holds a graph in the NumPy layout, with its adjacency matrix cut into row blocks for the threads."""

    def __init__(self, graph_directory: Path) -> None:
        self.features: Matrix = np.load(graph_directory / "features.npy").astype(np.float32, copy=False)
        self.validation_index = np.load(graph_directory / "valid_index.npy")
        self.validation_labels = np.load(graph_directory / "labels.npy")[self.validation_index]
        sources, destinations = np.load(graph_directory / "edge_index.npy", mmap_mode="r")
        node_count = len(self.features)
        bounds = np.linspace(0, node_count, len(os.sched_getaffinity(0)) + 1).astype(int)

        def build_block(begin: int, end: int) -> scipy.sparse.csr_matrix:
            selected = (destinations >= begin) & (destinations < end)
            rows = destinations[selected] - begin
            weights = (1 / np.bincount(rows).clip(min=1)).astype(np.float32)[rows]
            return scipy.sparse.csr_matrix(
                (weights, (rows, sources[selected])), shape=(end - begin, node_count)
            )

        with ThreadPoolExecutor() as executor:
            self.blocks = list(executor.map(build_block, bounds[:-1], bounds[1:]))

    def average_neighbors(self, rows: Matrix) -> Matrix:
        with ThreadPoolExecutor() as executor:
            return np.concatenate(list(executor.map(lambda block: block @ rows, self.blocks)))

    def compute_accuracy(self, model_file: Path, has_residuals: bool = False) -> float:
        weights = load_file(model_file)
        layer_count = sum(key.endswith("lin_r.weight") for key in weights)
        rows = self.features
        for layer in range(layer_count):
            prefix = f"convs.{layer}."
            output = self.average_neighbors(rows @ weights[prefix + "lin_l.weight"].T)
            output += rows @ weights[prefix + "lin_r.weight"].T + weights[prefix + "lin_l.bias"]
            if has_residuals and 0 < layer < layer_count - 1:
                output += rows
            if f"norms.{layer}.weight" in weights:
                output -= output.mean(axis=1, keepdims=True)
                output /= np.sqrt(output.var(axis=1, keepdims=True) + LAYER_NORM_EPSILON)
                output = output * weights[f"norms.{layer}.weight"] + weights[f"norms.{layer}.bias"]
            rows = output.clip(min=0) if layer + 1 < layer_count else output
        return float(np.mean(rows[self.validation_index].argmax(axis=1) == self.validation_labels))

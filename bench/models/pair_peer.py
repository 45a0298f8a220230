"""Trains the model of a run on node pairs in PyTorch Geometric, for pair_accuracy and pair_speed."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import torch
from halograph.standardization import standardize_columns
from halograph.torch_models import build_model
from sklearn.metrics import roc_auc_score
from torch import Tensor
from torch.nn import functional
from torch_geometric.utils import to_torch_csr_tensor


class PairPeer:
    """The graph is in the NumPy layout, and has one value per pair: a regression target, or 0 or 1."""

    def __init__(self, graph_directory: Path, run_directory: Path, uses_csr: bool = False) -> None:
        self.arrays = {path.stem: torch.as_tensor(np.load(path)) for path in graph_directory.glob("*.npy")}
        description = json.loads((run_directory / "model.json").read_text())
        self.is_regression = description["task"] == "regression"
        self.model: Any = build_model(description)
        learning_rate = json.loads((run_directory / "summary.json").read_text())["config"]["learning_rate"]
        self.optimizer = torch.optim.Adam(self.model.parameters(), lr=learning_rate, fused=True)
        self.inputs = {"x": self.arrays["features"], "edge_index": self.arrays["edge_index"]}
        if "edge_dim" in description["arguments"]:
            self.inputs["edge_attr"] = self.arrays["edge_features"]
        elif uses_csr:
            edges = self.arrays.pop("edge_index")
            self.inputs["edge_index"] = to_torch_csr_tensor(edges.flip(0), size=len(self.inputs["x"]))
        self.splits = {name: self.select_pairs(name) for name in ("train", "valid", "test")}

    def select_pairs(self, split: str) -> tuple[Tensor, Tensor | None, Tensor]:
        """Returns the endpoints, the features and the labels. Pairs that have features are the edges."""
        indices = self.arrays[f"{split}_index"]
        features = None if self.model.pair_decoder.lin_edge is None else self.arrays["edge_features"][indices]
        return (
            self.arrays["edge_label_index"][:, indices],
            features,
            self.arrays["edge_labels"][indices, None].float(),
        )

    def compute_scores(self, pairs: Tensor, features: Tensor | None) -> Tensor:
        scores: Tensor = self.model.pair_decoder(self.model(**self.inputs), pairs, features)
        return scores

    def run_step(self) -> None:
        """Without negative training pairs, it draws one per link, by replacing either endpoint."""
        pairs, features, labels = self.splits["train"]
        if not self.is_regression and labels.all():
            is_kept = torch.arange(2)[:, None] == torch.randint_like(pairs[0], 2)
            pairs = torch.hstack(
                [pairs, pairs.where(is_kept, torch.randint_like(pairs, len(self.inputs["x"])))]
            )
            labels = torch.vstack([labels, torch.zeros_like(labels)])
        self.model.train()
        self.optimizer.zero_grad()
        scores = self.compute_scores(pairs, features)
        if self.is_regression:
            scalings = self.model.pair_decoder.standardization["targets"]
            loss = functional.mse_loss(
                standardize_columns(scores, scalings), standardize_columns(labels, scalings)
            )
        else:
            loss = functional.binary_cross_entropy_with_logits(scores, labels)
        torch.autograd.backward(loss)
        self.optimizer.step()

    def compute_metric(self, split: str) -> float:
        """Returns the RMSE of a regression task, and otherwise the ROC-AUC."""
        pairs, features, labels = self.splits[split]
        self.model.eval()
        with torch.no_grad():
            scores = self.compute_scores(pairs, features)
        return float(
            functional.mse_loss(scores, labels).sqrt()
            if self.is_regression
            else roc_auc_score(labels, scores)
        )

"""Trains one module on the typed ACM and Freebase graphs of HeCo, in Halograph and in PyTorch Geometric.

Usage: PYTHONPATH=python/src python -m bench.models.typed_accuracy FILE.npz [--node-embeddings] [--peer]

The file has TARGET_labels, TARGET_features if there are any, the edges TARGET_OTHER of shape [2, E], and
train_index, valid_index and test_index. It prints the test accuracy at the best validation accuracy.
"""

import argparse
import statistics
import tempfile
from pathlib import Path

import halograph
import numpy as np
import torch
from torch import Tensor
from torch.nn import functional
from torch_geometric.data import HeteroData
from torch_geometric.nn import HeteroConv, SAGEConv
from torch_geometric.transforms import ToUndirected

WIDTH = 32
STEP_COUNT = 100
EVALUATION_INTERVAL = 5
SPLIT_MASKS = {"train_index": "train_mask", "valid_index": "val_mask", "test_index": "test_mask"}


def read_graph(path: Path) -> tuple[HeteroData, str]:
    arrays = {name: torch.as_tensor(array) for name, array in np.load(path).items()}
    target = next(name for name in arrays if name.endswith("_labels")).removesuffix("_labels")
    data = HeteroData()
    store = data[target]
    store.y = arrays.pop(f"{target}_labels").long()
    store.x = arrays.pop(f"{target}_features", torch.empty(len(store.y), 0)).float()
    for name, mask_name in SPLIT_MASKS.items():
        store[mask_name] = torch.isin(torch.arange(len(store.y)), arrays.pop(name))
    for name, edge_index in arrays.items():
        other = name.removeprefix(f"{target}_")
        data[other].x = torch.empty(int(edge_index[1].max()) + 1, 0)
        data[target, "has", other].edge_index = edge_index.long()
    return ToUndirected()(data), target


class Network(torch.nn.Module):
    """A type without features starts from its embeddings, or else from 0."""

    def __init__(self, data: HeteroData, target: str) -> None:
        super().__init__()
        self.target = target
        self.inputs = torch.nn.ModuleDict(
            {name: torch.nn.Linear(x.size(1), WIDTH) for name, x in data.x_dict.items() if x.size(1) > 0}
        )
        self.convs = torch.nn.ModuleList(
            HeteroConv({relation: SAGEConv(WIDTH, WIDTH) for relation in data.edge_types}) for _ in range(2)
        )
        self.head = torch.nn.Linear(WIDTH, int(data[target].y.max()) + 1)

    def forward(self, data: HeteroData) -> dict[str, Tensor]:
        rows = {
            name: self.inputs[name](store.x)
            if name in self.inputs
            else store.get("node_embeddings", store.x.new_zeros(len(store.x), WIDTH))
            for name, store in data.node_items()
        }
        for conv in self.convs:
            rows = {
                name: functional.dropout(x.relu(), 0.5, self.training)
                for name, x in conv(rows, data.edge_index_dict).items()
            }
        return {self.target: self.head(rows[self.target])}


def train_peer(module: Network, data: HeteroData, embeddings: list[Tensor]) -> float:
    optimizer, store = torch.optim.Adam([*module.parameters(), *embeddings], lr=0.01), data[module.target]
    evaluations = []
    for step in range(1, STEP_COUNT + 1):
        optimizer.zero_grad()
        scores = module.train()(data)[module.target]
        torch.autograd.backward(functional.cross_entropy(scores[store.train_mask], store.y[store.train_mask]))
        optimizer.step()
        if step % EVALUATION_INTERVAL == 0:
            is_correct = (module.eval()(data)[module.target].argmax(dim=1) == store.y).float()
            evaluations.append([float(is_correct[mask].mean()) for mask in (store.val_mask, store.test_mask)])
    return max(evaluations, key=lambda accuracies: accuracies[0])[1]


def train_captured_model(module: Network, data: HeteroData, seed: int, directory: Path) -> float:
    results = halograph.train_model(
        halograph.prepare_pyg_data(data, directory / "dataset", quiet=True),
        directory / "run",
        model=halograph.export_model(module, data, directory / "model"),
        workers=3,
        threads=1,
        seed=seed,
        steps=STEP_COUNT,
        evaluation_interval=EVALUATION_INTERVAL,
        optimizer="adam",
        learning_rate=0.01,
        learning_rate_schedule="constant",
        warmup_steps=0,
        weight_decay=0,
        max_gradient_norm=0,
        standardize="off",
        staleness=0,
        quiet=True,
    )
    return float(results.read_summary()["best_metrics"]["test_accuracy"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--node-embeddings", action="store_true")
    parser.add_argument("--peer", action="store_true")
    parser.add_argument("--seeds", type=int, default=3)
    options = parser.parse_args()
    data, target = read_graph(options.path)
    accuracies = []
    for seed in range(options.seeds):
        torch.manual_seed(seed)
        module, embeddings = Network(data, target), []
        for store in data.node_stores:
            if options.node_embeddings and store.x.size(1) == 0:
                store.node_embeddings = (0.1 * torch.randn(len(store.x), WIDTH)).requires_grad_()
                embeddings.append(store.node_embeddings)
        with tempfile.TemporaryDirectory() as directory:
            accuracy = (
                train_peer(module, data, embeddings)
                if options.peer
                else train_captured_model(module, data, seed, Path(directory))
            )
        accuracies.append(round(100 * accuracy, 2))
    print(f"{statistics.mean(accuracies):.1f} ± {statistics.pstdev(accuracies):.1f} {accuracies}")


if __name__ == "__main__":
    main()

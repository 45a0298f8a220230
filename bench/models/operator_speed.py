"""Times a captured lookup by its table's rows, and SGFormer against PyTorch Geometric on the same core.

Usage: PYTHONPATH=python/src python -m bench.models.operator_speed [--cases lookup sgformer] [--rounds N]

Times are of a step with one thread, as the median and range of alternating runs. The peer needs libjemalloc2.
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

import halograph
import torch
from torch import Tensor
from torch_geometric.data import Data
from torch_geometric.nn import SAGEConv
from torch_geometric.nn.models import SGFormer

from bench.models.captured_speed import CLASS_COUNT, FEATURE_COUNT, generate_graph
from bench.models.speed import describe_seconds, measure_halograph
from bench.peers import ALLOCATOR_ENVIRONMENT


class LookupNetwork(torch.nn.Module):
    def __init__(self, row_count: int) -> None:
        super().__init__()
        self.table, self.layer = torch.nn.Embedding(row_count, 32), SAGEConv(32, CLASS_COUNT)

    def forward(self, x: Tensor, edge_index: Tensor) -> Tensor:
        return torch.as_tensor(self.layer(self.table(x[:, 0].long()), edge_index))


class SingleGraphFormer(torch.nn.Module):
    """The layers of PyTorch Geometric's SGFormer, without its sorting of the nodes into a batch of graphs."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.model = SGFormer(FEATURE_COUNT, width, CLASS_COUNT, trans_num_layers=1)

    def forward(self, x: Tensor, edge_index: Tensor) -> Tensor:
        layers = self.model.trans_conv
        hidden = layers.bns[0](layers.fcs[0](x)).relu()[None]
        hidden = layers.bns[1]((layers.attns[0](hidden) + hidden) / 2).relu()[0]
        return torch.as_tensor(self.model.fc((hidden + self.model.graph_conv(x, edge_index)) / 2))


def measure_peer(module: torch.nn.Module, data: Data, step_count: int) -> float:
    optimizer = torch.optim.Adam(module.parameters(), lr=0.01, fused=True)
    times = []
    for _ in range(step_count + 1):
        optimizer.zero_grad()
        scores = module(data.x, data.edge_index)[data.train_mask]
        torch.autograd.backward(torch.nn.functional.cross_entropy(scores, data.y[data.train_mask]))
        optimizer.step()
        times.append(time.process_time())
    return (times[-1] - times[0]) / step_count


def compare_cases(
    cases: dict[str, tuple[torch.nn.Module, Data]], options: argparse.Namespace, has_peer: bool
) -> None:
    seconds: dict[str, list[float]] = {}
    with tempfile.TemporaryDirectory() as directory:
        for name, (module, data) in cases.items():
            halograph.prepare_pyg_data(data, Path(directory, name, "dataset"), quiet=True)
            halograph.export_model(module, data, Path(directory, name, "model"))
        for _ in range(options.rounds):
            for name, (module, data) in cases.items():
                path = Path(directory, name)
                flags = ("--model", path / "model", "--threads", 1, "--overwrite")
                seconds.setdefault(name, []).append(
                    measure_halograph(options, path / "dataset", path / "run", *flags)
                )
                if has_peer:
                    seconds.setdefault(f"{name}, peer", []).append(measure_peer(module, data, step_count=3))
    for name, values in seconds.items():
        print(f"{name}: {describe_seconds(values)} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=["lookup", "sgformer"], default=["lookup", "sgformer"])
    for name, default in {
        "lookup-nodes": 1_000_000,
        "sgformer-nodes": 10_000,
        "rounds": 3,
        "steps": 20,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--clock", choices=["wall", "cpu"], default="wall", help="cpu suits a busy machine")
    options = parser.parse_args()
    # This process is the peer, and the jobs that it starts keep their own allocator.
    if not os.environ.items() >= ALLOCATOR_ENVIRONMENT.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | ALLOCATOR_ENVIRONMENT)
    for name in ALLOCATOR_ENVIRONMENT:
        del os.environ[name]
    torch.set_num_threads(1)
    cases: dict[str, tuple[torch.nn.Module, Data]] = {}
    if "lookup" in options.cases:
        for row_count in (8, 100_000):
            data = generate_graph(options.lookup_nodes, degree=10)
            data.x, data.edge_attr = torch.randint(row_count, (options.lookup_nodes, 1)).float(), None
            cases[f"{row_count} rows"] = (LookupNetwork(row_count), data)
        compare_cases(cases, options, has_peer=False)
    if "sgformer" in options.cases:
        data = generate_graph(options.sgformer_nodes, degree=10)
        data.edge_attr = None
        cases = {f"SGFormer of width {width}": (SingleGraphFormer(width), data) for width in (256, 512)}
        compare_cases(cases, options, has_peer=True)


if __name__ == "__main__":
    main()

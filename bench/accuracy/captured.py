"""Judges captured models as the accuracy matrix judges built-in ones. Exits with status 1 if a cell fails."""

import json
import sys
import threading
from dataclasses import replace
from functools import partial
from pathlib import Path

import halograph
import torch
from torch_geometric.data import Data
from torch_geometric.nn import GAT

from bench.accuracy.__main__ import make_parser, select_cells
from bench.accuracy.cells import Cell
from bench.accuracy.comparison import compare_cells
from bench.accuracy.large_graphs import REPEATABLE_GRAPHS
from bench.accuracy.runner import Job, Runner
from bench.models.user_models import build_model

LAYER_NAMES = ("sage", "sage_max", "gcn", "gin", "batch_norm_jumping_knowledge", "gatv2", "transformer")
# PyTorch Geometric's class, which has neither a normalization nor residual connections.
STOCK_GAT_NAME = "stock_gat"
GRAPHS = (*(f"{name}-large" for name in REPEATABLE_GRAPHS), "road-sensor-200k")


def build_module(layer_name: str, feature_count: int, output_count: int) -> torch.nn.Module:
    module: torch.nn.Module = (
        GAT(feature_count, 16, 3, output_count, act="elu", heads=2)
        if layer_name == STOCK_GAT_NAME
        else build_model(layer_name, feature_count, None, output_count, 16, 3)
    )
    return module


def compute_scaled_loss(scores: torch.Tensor, labels: torch.Tensor, scale: float) -> torch.Tensor:
    return scale * torch.nn.functional.cross_entropy(scores, labels, reduction="none")


class CapturingRunner(Runner):
    """A job's setting `layer` names the layers of its module, and `seed` also selects the initial weights.

    With the setting `loss_scale`, it has a captured loss, which is that multiple of the cross-entropy.
    """

    def __init__(self, build_directory: Path, output_directory: Path, graph_directory: Path | None) -> None:
        super().__init__(build_directory, output_directory, graph_directory, adds_test_split=True)
        self._model_directory = output_directory / "models"
        # PyTorch's random generator is global.
        self._export_lock = threading.Lock()

    def make_flags(self, job: Job) -> list[object]:
        if "layer" not in job.settings:
            return super().make_flags(job)
        settings = dict(job.settings)
        layer_name, seed = str(settings.pop("layer")), settings["seed"]
        loss_scale = float(settings.pop("loss_scale", 0))
        directory = self._model_directory / f"{job.graph}-{layer_name}-{loss_scale}-{seed}"
        dataset = json.loads((self.graphs[job.graph].dataset / "dataset.json").read_text())
        with self._export_lock:
            if not (directory / "program.json").exists():
                torch.manual_seed(seed)
                feature_count = dataset["feature_count"]
                module = build_module(layer_name, feature_count, dataset["output_count"])
                example = Data(torch.randn(100, feature_count), torch.randint(100, (2, 400)))
                example.y = torch.zeros(100, dtype=torch.int64)
                loss = partial(compute_scaled_loss, scale=loss_scale) if loss_scale else None
                halograph.export_model(module, example, directory, loss=loss)
        settings |= {"model": "program", "program": (directory / "program.json").read_text()}
        flags = super().make_flags(replace(job, settings=settings))
        return [*flags, "--initial-weights", directory / "initial.safetensors"]


def main() -> int:
    parser = make_parser("python -m bench.accuracy.captured", __doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    runner = CapturingRunner(arguments.build, arguments.output, arguments.graphs)
    cells = [
        Cell("captured", graph, {"layer": name}, seed_count=arguments.seeds)
        for name in (*LAYER_NAMES, STOCK_GAT_NAME)
        for graph in GRAPHS
    ]
    cells += [
        Cell("captured", "relay-ring", {"layer": "sage", "loss_scale": scale}, seed_count=arguments.seeds)
        for scale in (1e-4, 1e3)
    ]
    results = compare_cells(runner, select_cells(runner, cells, arguments.cells), arguments.first_seed)
    for result in results:
        print(
            f"{result.cell.describe_cell()}: {'fails' if result.is_failure() else 'passes'};",
            *(
                f"worst gap {entry.worst_gap:.2f} with {1 - entry.fresh_share:.0%} stale steps;"
                for entry in result.comparisons
            ),
        )
    return 0 if results and not any(result.is_failure() for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())

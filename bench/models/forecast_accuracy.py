"""Prints the test errors of forecasting jobs on a graph's speeds, as means over seeds.

Usage: PYTHONPATH=python/src python -m bench.models.forecast_accuracy SPEEDS.npz [--seeds N] [--jobs ...]

The file has `speed` [time, node] at five-minute steps from midnight, and `edge_index`, as for Los-loop.
The model is a linear layer of width 32, two residual GraphSAGE layers and a linear head. Each job is scored
at its best validation step.
"""

import argparse
import tempfile
from pathlib import Path
from typing import Any

import halograph
import numpy as np
import torch
from torch import Tensor
from torch_geometric.data import Data
from torch_geometric.nn import SAGEConv

WINDOW, WIDTH, EMBEDDING_WIDTH = 12, 32, 8
BUILT_IN_MODEL = {
    "input_projection": True,
    "residual": True,
    "layers": 2,
    "linear_head": True,
    "hidden": WIDTH,
}
JOBS: dict[str, dict[str, Any]] = {
    "no-edges": {"has_edges": False},
    "window": {},
    "time-of-day": {"time_features": "day"},
    "embeddings": {"time_features": "day", "node_embeddings": EMBEDDING_WIDTH},
    "missing": {"time_features": "day", "node_embeddings": EMBEDDING_WIDTH, "missing_share": 0.25},
    "horizon-3": {"time_features": "day", "horizon": 3},
    "noise": {"is_noise": True, "loss": "mse"},
}


class WindowNetwork(torch.nn.Module):
    """Adds each layer's input after the ReLU, where the built-in model adds it before."""

    def __init__(self, example: Data, horizon: int) -> None:
        super().__init__()
        input_count = WINDOW * (2 if "series_mask" in example else 1) + 2 * ("time_features" in example)
        input_count += EMBEDDING_WIDTH * ("node_embeddings" in example)
        self.projection = torch.nn.Linear(input_count, WIDTH)
        self.layers = torch.nn.ModuleList(SAGEConv(WIDTH, WIDTH) for _ in range(2))
        self.head = torch.nn.Linear(WIDTH, horizon)

    def forward(
        self,
        series: Tensor,
        edge_index: Tensor,
        node_embeddings: Tensor | None = None,
        series_mask: Tensor | None = None,
        time_features: Tensor | None = None,
    ) -> Tensor:
        inputs = [series.flatten(1)]
        if series_mask is not None:
            inputs.append(series_mask.flatten(1))
        if time_features is not None:
            inputs.append(time_features[-1].expand(len(series), -1))
        if node_embeddings is not None:
            inputs.append(node_embeddings)
        hidden = self.projection(torch.cat(inputs, dim=1)).relu()
        for layer in self.layers:
            hidden = hidden + layer(hidden, edge_index).relu()
        return torch.as_tensor(self.head(hidden))


def run_job(options: argparse.Namespace, name: str, seed: int, directory: Path) -> dict[str, Any]:
    settings = {"horizon": 12, **JOBS[name]}
    arrays = np.load(options.path)
    speeds = arrays["speed"]
    if settings.pop("is_noise", False):
        speeds = np.random.default_rng(seed).normal(50, 10, speeds.shape)
    is_missing = np.random.default_rng(0).random(speeds.shape) < settings.pop("missing_share", 0)
    edges = arrays["edge_index"][:, : None if settings.pop("has_edges", True) else 0]
    dataset = halograph.prepare_arrays(
        directory / "dataset",
        edge_index=edges,
        series=np.where(is_missing, np.nan, speeds),
        timestamps=300 * np.arange(len(speeds)),
        quiet=True,
    )
    if options.captured:
        torch.manual_seed(seed)
        example = Data(
            edge_index=torch.as_tensor(arrays["edge_index"]), series=torch.randn(speeds.shape[1], WINDOW, 1)
        )
        example.time_features = torch.randn(WINDOW, 2) if "time_features" in settings else None
        example.series_mask = torch.ones_like(example.series) if is_missing.any() else None
        if "node_embeddings" in settings:
            example.node_embeddings = torch.zeros(speeds.shape[1], EMBEDDING_WIDTH)
        module = WindowNetwork(example, settings["horizon"])
        settings["model"] = halograph.export_model(module, example, directory / "model")
    else:
        settings |= BUILT_IN_MODEL
    settings |= {"steps": 2000, "evaluation_interval": 100}
    run = halograph.train_model(
        dataset,
        directory / "run",
        workers=options.workers,
        exchange=options.exchange,
        threads=1,
        seed=seed,
        learning_rate=0.003,
        quiet=True,
        **settings,
    )
    # The job's own summary has the metrics of its last step.
    forecast = halograph.predict_series(
        run, dataset, directory / "forecast", times="test", model="best", quiet=True
    )
    return forecast.read_summary()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--exchange", default="auto")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument(
        "--captured", action="store_true", help="capture the model instead of using the built-in one"
    )
    options = parser.parse_args()
    for name in options.jobs:
        summaries = []
        for seed in range(options.seeds):
            with tempfile.TemporaryDirectory() as directory:
                summaries.append(run_job(options, name, seed, Path(directory)))
        for prefix in ("", "last_value_"):
            keys = [f"{prefix}test_{key}" for key in ("mae", "rmse", "mae_at_3", "mae_at_6", "mae_at_12")]
            means = [
                f"{key} {np.mean([summary[key] for summary in summaries]):.3f}"
                for key in keys
                if key in summaries[0]
            ]
            print(name, *means, flush=True)


if __name__ == "__main__":
    main()

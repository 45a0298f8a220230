"""Every kind of model and task, and seeded values of every job setting, for property tests."""

import dataclasses
import functools
import random
from pathlib import Path
from typing import Any

import halograph
import numpy as np
import pytest

from .graphs import Graph, make_community_graph, move_targets_to_pairs, prepare_graph
from .run_directory import train_graph
from .series import make_sensor_graph

# By name: the task, the settings of the model, and those of the run that gives its --initial-weights.
JOB_KINDS: dict[str, tuple[str, dict[str, Any], dict[str, Any] | None]] = {
    "sage": ("classes", {"residual": "on", "layers": 3, "optimizer": "whitened", "beta2": 0.999}, None),
    "gcn": ("values", {"model": "gcn", "linear_head": "auto", "edge_weights": "off"}, None),
    "gin": ("classes", {"model": "gin", "layer_norm": "off", "linear_residual": "on"}, None),
    "gat": ("links", {"model": "gat", "heads": 2, "edge_weights": "off", "decoder": "dot"}, None),
    "transformer": ("values", {"model": "transformer", "pre_norm": "on", "edge_weights": "off"}, None),
    "links": ("links", {"input_projection": "on", "edge_features": "off"}, None),
    "gine": ("flows", {"model": "gine", "edge_weights": "off", "standardize": "on"}, None),
    "fine-tuned": ("classes", {"linear_head": "auto", "standardize": "auto"}, {"standardize": "off"}),
    "new output layer": ("flows", {"new_output_layer": "on", "linear_head": "auto"}, {"linear_head": "on"}),
    "captured": ("classes", {"standardize": "auto"}, None),
    "captured links": ("links", {}, None),
    "captured fine-tuned": ("scaled classes", {}, {}),
    "captured standardized": ("classes", {"standardize": "auto"}, {"standardize": "on"}),
    "node embeddings": (
        "classes",
        {"node_embeddings": 3, "guard": "on", "correction": "on", "wire_bits": "auto"},
        None,
    ),
    "forecast": ("series", {"staleness": 8}, None),
    "corrected forecast": (
        "series",
        {"exchange": "corrected", "row_tolerance": 0.05, "staleness": 8, "blocks": 4},
        None,
    ),
}
_COMMON_VALUES: dict[str, list[Any]] = {
    "optimizer": ["adam", "adamw"],
    "learning_rate": ["auto", 0.004],
    "learning_rate_schedule": ["constant", "cosine"],
    "warmup_steps": [0, 15],
    "beta2": [0.999, 0.9],
    "weight_decay": ["auto", 0.001],
    "max_gradient_norm": [0, 0.5],
    "huber_delta": [1, 0.3],
    "focal_gamma": [2, 1],
    "early_stopping_evaluations": ["auto", 1000],
    "seed": [0, 7, 8],
    "staleness": [0, 3, 8],
    "wire_bits": ["auto", 16],
    "correction": ["on", "off"],
    "guard": ["on", "off"],
    "synchronous_steps": ["auto", 0],
    "precision": ["auto", "fp32"],
    "threads": ["auto", 1],
    "recompute_activations": ["auto", "on", "off"],
    "evaluation_interval": ["auto", 7],
    "trace_rows": ["on", "off"],
    "output_scores": ["on", "off"],
    "output_embeddings": ["on", "off"],
    # A move would change the digest.
    "rebalance": ["off"],
}
_CLASS_VALUES = {"loss": ["auto", "focal"], "class_weights": ["", "balanced"], "target_metric": [0, 1]}
_REGRESSION_VALUES = {"loss": ["auto", "huber"], "metric": ["auto", "mae"], "target_metric": [0, 1e-9]}
_FORECAST_VALUES: dict[str, list[Any]] = {
    "window": ["auto", 5],
    "horizon": ["auto", 3],
    "batch_size": [1, 2],
    "time_features": ["", "day,week"],
    "evaluation_windows": ["auto", 2],
    # A forecasting job refuses their other values.
    "guard": ["on"],
    "correction": ["on"],
    "wire_bits": ["auto"],
    "output_scores": ["off"],
    "output_embeddings": ["off"],
}
_TASK_VALUES: dict[str, dict[str, Any]] = {
    "classes": _CLASS_VALUES | {"metric": ["auto", "f1"]},
    "scaled classes": _CLASS_VALUES,
    "links": _CLASS_VALUES | {"metric": ["auto", "mrr"], "negative_edges": ["auto", 3, 4]},
    "values": _REGRESSION_VALUES,
    "flows": _REGRESSION_VALUES,
    "series": _REGRESSION_VALUES | _FORECAST_VALUES,
}


def format_flags(settings: dict[str, Any]) -> list[str]:
    return [
        flag
        for name, value in settings.items()
        for flag in (
            [f"--{name.replace('_', '-')}", ""] if value == "" else [f"--{name.replace('_', '-')}={value}"]
        )
    ]


def draw_settings(kind: str) -> dict[str, Any]:
    """Among the kinds of one task, each value of a setting occurs about equally often."""
    task, model_settings, weights_settings = JOB_KINDS[kind]
    index = [name for name in JOB_KINDS if JOB_KINDS[name][0] == task].index(kind)
    settings = {
        name: random.Random(f"{task} {name}").sample(values, len(values))[index % len(values)]
        for name, values in (_COMMON_VALUES | _TASK_VALUES[task]).items()
    }
    if not kind.startswith("captured"):
        settings |= {"dropout": 0.2 * (index % 2)} | ({"hidden": 8} if weights_settings is None else {})
    return settings | model_settings


def make_task_graph(task: str) -> Graph:
    """Has edge weights and edge features and, except for "scaled classes", a badly scaled feature."""
    generator = np.random.default_rng(0)
    graph = make_community_graph(300)
    graph.edge_index = np.unique(graph.edge_index[:, graph.edge_index[0] != graph.edge_index[1]], axis=1)
    edge_count = graph.edge_index.shape[1]
    graph.edge_weight = generator.uniform(0.1, 2, edge_count).astype(np.float32)
    graph.edge_features = generator.normal(size=(edge_count, 2)).astype(np.float32)
    if task != "scaled classes":
        graph.features[:, 0] = 90 + 30 * graph.features[:, 0]
    if task == "values":
        return dataclasses.replace(graph, labels=(500 + 100 * graph.features[:, 1]).astype(np.float32))
    if task == "flows":
        return move_targets_to_pairs(graph, graph.edge_index, 900 + 200 * graph.edge_features[:, 0])
    if task == "links":
        empty = dict.fromkeys(("labels", "train_index", "valid_index", "edge_features"))
        return Graph(**vars(graph) | empty | {"test_index": None})
    return graph


def capture_model(graph: Graph, directory: Path) -> Path:
    torch = pytest.importorskip("torch")
    geometric = pytest.importorskip("torch_geometric")

    class Network(torch.nn.Module):  # type: ignore[name-defined,misc]
        def __init__(self) -> None:
            super().__init__()
            self.first = geometric.nn.SAGEConv(graph.features.shape[1], 12)
            self.second = geometric.nn.SAGEConv(12, 4)

        def forward(self, x: Any, edge_index: Any) -> Any:
            hidden = torch.nn.functional.dropout(self.first(x, edge_index).relu(), 0.1, self.training)
            return self.second(hidden, edge_index)

    torch.manual_seed(0)
    data = geometric.data.Data(
        x=torch.as_tensor(graph.features), edge_index=torch.as_tensor(graph.edge_index)
    )
    return Path(halograph.export_model(Network(), data, directory))


@dataclasses.dataclass
class JobInput:
    dataset: Path
    # Those that name the initial state, which --resume-from replaces.
    start_flags: list[str]
    job_flags: list[str]


def prepare_job_input(kind: str, directory: Path) -> JobInput:
    task, _, weights_settings = JOB_KINDS[kind]

    @functools.cache
    def prepare_task(name: str) -> Path:
        if name == "series":
            return make_sensor_graph().prepare_dataset(directory / name)
        flags = {"links": ["--task=link-prediction"], "values": ["--task=regression"]}
        flags["flows"] = flags["values"]
        return prepare_graph(make_task_graph(name), directory / name, *flags.get(name, []))

    settings = draw_settings(kind)
    start_settings = {"new_output_layer": settings.pop("new_output_layer", "off")}
    model_settings: dict[str, Any] = {"hidden": 8}
    if kind.startswith("captured"):
        model_settings = {"model": capture_model(make_task_graph(task), directory / "model")}
        settings |= model_settings
    if weights_settings is not None:
        dataset = prepare_task("classes" if start_settings["new_output_layer"] == "on" else task)
        flags = format_flags(model_settings | weights_settings)
        run = train_graph(dataset, directory / "pretrained", 1, "--steps=2", *flags)
        start_settings["initial_weights"] = run.path / "model.safetensors"
    return JobInput(prepare_task(task), format_flags(start_settings), format_flags(settings))

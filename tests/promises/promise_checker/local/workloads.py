"""The pairs of jobs that `run --workload` repeats. Each reaches code that the others do not."""

import random
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np
from e2e_support import Graph, make_community_graph, make_high_cut_graph, run_halograph
from e2e_support.graphs import move_targets_to_pairs
from e2e_support.series import SensorGraph, make_sensor_graph

from ..recorder import Workload

MODELS = ("sage", "gcn", "gat", "gin")
# With a cosine schedule the last step's accuracy is stable, so one run on each side can be compared.
COMMON_CONFIG = {"hidden": 32, "threads": 1, "learning_rate_schedule": "cosine"}
MIXED_FORMAT_MODELS = ("sage", "gcn", "gin")
SLOW_WORKER_INDEXES = (0, 3)
# Checkpoints and evaluations fall on every phase of the keyframes.
SHORT_JOB_CONFIG = {"hidden": 16, "exchange": "corrected", "checkpoint_interval": 7, "evaluation_interval": 5}


def make_low_cut_graph(seed: int) -> Graph:
    return make_community_graph(node_count=12_000, seed=seed)


def make_hub_graph(seed: int) -> Graph:
    """Three training nodes have two edges from every node, so they read partial means."""
    graph = make_low_cut_graph(seed)
    sources = np.tile(np.arange(len(graph.features)), 2)
    hub_edges = [np.stack([sources, np.full_like(sources, hub)]) for hub in graph.train_index[:3]]
    return replace(graph, edge_index=np.hstack([graph.edge_index, *hub_edges]))


def export_attention_model(directory: Path, seed: int) -> Path:
    """Exports a model for make_low_cut_graph that has buffers, global sums and dropout on the edges."""
    import halograph
    import torch
    import torch_geometric

    torch.manual_seed(seed)
    graph = make_low_cut_graph(seed)
    example = torch_geometric.data.Data(torch.as_tensor(graph.features), torch.as_tensor(graph.edge_index))
    module = torch_geometric.nn.GAT(
        example.num_features, 16, 3, int(graph.labels.max()) + 1, dropout=0.1, norm="batch_norm", heads=2
    )
    return halograph.export_model(module, example, directory)


def make_pair_graph(seed: int) -> Graph:
    """The targets are half of the edges and some random pairs. A class is the larger one of the endpoints."""
    graph = make_low_cut_graph(seed)
    random_pairs = np.random.default_rng(seed).integers(len(graph.labels), size=(2, 5000))
    pairs = np.unique(np.hstack([graph.edge_index[:, ::2], random_pairs]), axis=1)
    return move_targets_to_pairs(graph, pairs, graph.labels[pairs].max(axis=0))


def read_generated_graph(write_files: Callable[[Path], object]) -> Graph:
    """Half of the validation nodes become the test split."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "graph")
        write_files(path)
        names = ("edge_index", "features", "labels", "train_index", "valid_index")
        graph = Graph(*(np.load(path / f"{name}.npy") for name in names))
    return replace(graph, valid_index=graph.valid_index[::2], test_index=graph.valid_index[1::2])


def make_road_sensor_graph(seed: int) -> Graph:
    flags = ("--nodes", 200_000, "--seed", seed)
    return read_generated_graph(
        lambda path: run_halograph("generate", "road-sensor", *flags, "--output", path)
    )


@dataclass(frozen=True)
class Shape:
    make_graph: Callable[[int], Graph | SensorGraph]
    # A run without a duration takes the first.
    step_counts: tuple[int, ...]
    # Of the job with a fixed partition map, and of the one with rebalancing.
    worker_counts: tuple[int, int] = (3, 3)
    config: dict[str, Any] = field(default_factory=dict)
    # These workers run a quarter of the time during all faults.
    slow_worker_indexes: tuple[int, ...] = ()
    export_model: Callable[[Path, int], Path] | None = None


SHAPES = {
    "small": Shape(make_low_cut_graph, (400, 2000, 4000)),
    "slow-workers": Shape(
        make_low_cut_graph,
        (400, 1000),
        worker_counts=(4, 3),
        slow_worker_indexes=SLOW_WORKER_INDEXES,
    ),
    # The main benchmark's settings, with the modes and the blocks that its size selects.
    "main": Shape(
        make_low_cut_graph,
        (400, 1000),
        worker_counts=(4, 3),
        config={"model": "sage", "exchange": "corrected", "precision": "mixed", "wire_bits": 8}
        | {"staleness": 8, "dropout": 0.1, "evaluation_interval": 13, "blocks": 12},
        slow_worker_indexes=SLOW_WORKER_INDEXES,
    ),
    "background": Shape(
        make_low_cut_graph, (400, 1000), worker_counts=(4, 3), config={"exchange": "background"}
    ),
    # It needs PyTorch Geometric.
    "captured": Shape(
        make_low_cut_graph,
        (400,),
        worker_counts=(4, 3),
        slow_worker_indexes=SLOW_WORKER_INDEXES,
        export_model=export_attention_model,
    ),
    # Rows that owners compute a second time, without dropout. At this dropout, that takes a cut of 3%, and
    # two partitions cut about 5% of the edges.
    "denoised": Shape(
        make_road_sensor_graph,
        (200,),
        config={"model": "sage", "dropout": 0.6, "learning_rate_schedule": "constant"}
        | {"exchange": "background", "synchronous_steps": 64},
    ),
    # Rounds of partial means.
    "hubs": Shape(make_hub_graph, (400,), config={"model": "sage", "synchronous_steps": 16}),
    # Rounds of the pairs' endpoints.
    "pairs": Shape(
        make_pair_graph,
        (400,),
        worker_counts=(4, 3),
        config={"synchronous_steps": 128},
        slow_worker_indexes=SLOW_WORKER_INDEXES,
    ),
    # Windows of a series, with an embedding for each node.
    "forecast": Shape(
        lambda seed: make_sensor_graph(seed, node_count=300, sensor_count=200, time_count=240),
        (80,),
        config=SHORT_JOB_CONFIG
        | {"model": "sage", "precision": "fp32", "blocks": 6, "node_embeddings": 4}
        | {"window": 4, "horizon": 2, "batch_size": 2, "evaluation_windows": 2},
    ),
    # Without `blocks`, a shrink sends the embeddings to a new block map.
    "embeddings": Shape(
        lambda seed: make_community_graph(node_count=3000, seed=seed),
        (120,),
        config=SHORT_JOB_CONFIG | {"model": "sage", "precision": "fp32", "node_embeddings": 4},
    ),
    # Each step exchanges other rows.
    "batches": Shape(
        lambda seed: make_community_graph(node_count=3000, seed=seed),
        (120,),
        config=SHORT_JOB_CONFIG | {"model": "sage", "precision": "mixed", "blocks": 6, "batch_size": 256},
    ),
    # Two history pieces.
    "long": Shape(make_low_cut_graph, (17_000,), config={"checkpoint_interval": 230, "trace_rows": False}),
    # Sliced all-reduces, and pieces of over 4 MiB, which bypass the page cache.
    "heavy": Shape(
        lambda _: make_high_cut_graph(),
        (600,),
        config={"hidden": 128, "synchronous_steps": 128},
    ),
    # All-reduces along a tree, and relayed rows, which need more than 100 neighbors.
    "wide": Shape(lambda _: make_high_cut_graph(), (200,), worker_counts=(108, 3)),
}


def make_workloads(
    shape: Shape, dataset: Path, archive_directory: Path, seed: int, has_duration: bool
) -> list[Workload]:
    """One job whose digest must hold, and one that may move. Two seeds cover every model.

    These graphs are too small for `auto` to select the corrected exchange and the mixed format.
    """
    generator = random.Random(seed)
    model_directory = str(shape.export_model(dataset.with_name("model"), seed)) if shape.export_model else ""

    def draw_config(model_index: int, is_rounded: bool, **settings: object) -> dict[str, Any]:
        drawn_settings = {
            "model": MODELS[model_index % len(MODELS)],
            "seed": seed,
            "steps": generator.choice(shape.step_counts if has_duration else shape.step_counts[:1]),
            "staleness": generator.choice([8, 8, 4, 12]),
            "dropout": generator.choice([0, 0.2]),
            "exchange": "corrected",
            # These put checkpoints at keyframes and between them.
            "checkpoint_interval": generator.choice([23, 40]),
            "trace_rows": True,
            "archive_directory": str(archive_directory),
        }
        if model_directory:
            drawn_settings |= {
                "model": "program",
                "program": Path(model_directory, "program.json").read_text(),
            }
        config = COMMON_CONFIG | drawn_settings | settings | shape.config
        if not is_rounded:
            return config
        if config["exchange"] == "background":
            return {"precision": "int16", "wire_bits": 4} | config
        return {"precision": "mixed" if config["model"] in MIXED_FORMAT_MODELS else "fp32"} | config

    fixed_exchange = "background" if seed % 4 == 2 else "corrected"
    fixed_config = draw_config(seed, seed % 2 == 0, rebalance=False, exchange=fixed_exchange)
    return [
        Workload("fixed", str(dataset), shape.worker_counts[0], fixed_config, model_directory),
        Workload(
            "elastic",
            str(dataset),
            shape.worker_counts[1],
            draw_config(seed + 2, seed % 2 == 1),
            model_directory,
        ),
    ]

"""The cells of the comparison of optimizers."""

import random
from dataclasses import dataclass, field

from bench.accuracy.feature_graphs import FEATURE_GENERATORS
from bench.accuracy.graphs import GENERATORS
from bench.accuracy.held_out_graphs import HELD_OUT_GENERATORS
from bench.accuracy.raw_data_graphs import RAW_DATA_GENERATORS
from bench.accuracy.runner import Settings
from bench.accuracy.sensor_graphs import SENSOR_GENERATORS
from bench.accuracy.task_graphs import TASK_GENERATORS

SMALL_EXTERNAL_GRAPHS = (
    *("far-signal", "far-signal-half", "highcut-small", "road-small", "road-scattered"),
    *("cora", "minesweeper", "tolokers", "chameleon-regression", "amazon-computers"),
)
LARGE_EXTERNAL_GRAPHS = ("highcut", "road")
HELD_OUT_MODELS: tuple[Settings, ...] = ({}, {"hidden": 32, "dropout": 0.3}, {"hidden": 32, "layers": 2})
MODEL_GRAPHS = ("road-small", "purchases", "supply-tiers", "cora", "sensors-alarms")
MODELS: tuple[Settings, ...] = (
    {"model": "gcn"},
    {"model": "gat", "heads": 4},
    {"model": "gin"},
    {"layers": 4, "layer_norm": True, "residual": True},
)
AXIS_GRAPHS = ("far-signal", "critical-bridges", "river-network", "purchases", "highcut-small", "road-small")
AXES: dict[str, tuple[float, ...]] = {"hidden": (32, 256), "dropout": (0.2, 0.5), "layers": (2, 4)}
COMBINATIONS_PER_GRAPH = 2
COMBINATION_VALUES: dict[str, tuple[float, ...]] = {
    "hidden": (32, 64, 128, 256),
    "layers": (2, 3, 4),
    "dropout": (0, 0.1, 0.2, 0.3, 0.5),
}


@dataclass(frozen=True)
class Cell:
    section: str
    graph: str
    settings: Settings = field(default_factory=dict)
    # 0 is the partition count of the graph's own assignment.
    worker_count: int = 0

    def describe_cell(self) -> str:
        changes = [
            f"{name} {value}" for name, value in self.settings.items() if (name, value) != ("hidden", 32)
        ]
        changes += [f"{self.worker_count} partitions"] if self.worker_count else []
        return f"{self.section} {self.graph} {', '.join(changes).replace('True', 'on') or 'none'}"


def list_axis_cells() -> list[Cell]:
    """Each cell changes one setting, from the defaults with hidden 32."""
    variants: list[Settings] = [{name: value} for name, values in AXES.items() for value in values]
    cells = [Cell("axes", graph, {"hidden": 32, **variant}) for variant in variants for graph in AXIS_GRAPHS]
    return cells + [
        Cell("axes", graph, {"hidden": 32}, count) for count in (4, 64, 256) for graph in AXIS_GRAPHS
    ]


def draw_combination(graph: str, index: int) -> Cell:
    """Draws every setting at once. The draw depends on the arguments alone."""
    generator = random.Random(f"{graph} {index}")
    settings: Settings = {name: generator.choice(values) for name, values in COMBINATION_VALUES.items()}
    return Cell("combinations", graph, settings, generator.choice((4, 8, 16, 32)))


def list_optimizer_cells() -> list[Cell]:
    small_graphs = (*GENERATORS, *SMALL_EXTERNAL_GRAPHS)
    return [
        *(Cell("held-out", graph, model) for model in HELD_OUT_MODELS for graph in HELD_OUT_GENERATORS),
        *(Cell("features", graph) for graph in SENSOR_GENERATORS | FEATURE_GENERATORS | TASK_GENERATORS),
        *(Cell("models", graph, {"hidden": 32, **model}) for model in MODELS for graph in MODEL_GRAPHS),
        *(Cell("defaults", graph) for graph in (*small_graphs, *RAW_DATA_GENERATORS, *LARGE_EXTERNAL_GRAPHS)),
        Cell("defaults", "road:1000000:0", {"hidden": 32, "dropout": 0.1}, 64),
        Cell("defaults", "road-wide:100000:0", {"hidden": 256, "dropout": 0.1}, 16),
        *list_axis_cells(),
        *(
            draw_combination(graph, index)
            for index in range(COMBINATIONS_PER_GRAPH)
            for graph in small_graphs
        ),
    ]

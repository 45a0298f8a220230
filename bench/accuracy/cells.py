"""The cells of the accuracy matrix, cheapest and most important first."""

import itertools
import random
from dataclasses import dataclass, field

from bench.accuracy.derived_graphs import DERIVED_GRAPHS
from bench.accuracy.graphs import GENERATORS
from bench.accuracy.large_graphs import LARGE_GENERATORS
from bench.accuracy.raw_data_graphs import RAW_DATA_GENERATORS
from bench.accuracy.slow_graphs import PLATEAU_GENERATORS, UPSTREAM_SUM_GENERATORS

Settings = dict[str, int | float | bool | str]
Moves = tuple[tuple[int, int], ...]

STAND_IN = "road-sensor-1m"
WIDE_STAND_IN = "road-sensor-wide"
# It has so many labels that the main job's model becomes stale with a margin.
STALE_GRAPH = "road-sensor-500k"
LAST_STEP_SEEDS = {f"road-sensor-{seed}": seed for seed in range(8301, 8311)}
# The flags of `halograph generate road-sensor`.
ROAD_SENSOR_FLAGS: dict[str, tuple[object, ...]] = {
    STAND_IN: ("--nodes", 1_000_000),
    WIDE_STAND_IN: ("--nodes", 100_000, "--features", 256),
    "road-sensor-50k": ("--nodes", 50_000),
    "road-sensor-100k": ("--nodes", 100_000, "--features", 16),
    STALE_GRAPH: ("--nodes", 500_000, "--seed", 8299),
    "road-sensor-200k": ("--nodes", 200_000, "--seed", 8300),
    **{name: ("--nodes", 1_000_000, "--seed", seed) for name, seed in LAST_STEP_SEEDS.items()},
}
MAIN_JOB: Settings = {"hidden": 32, "dropout": 0.1}
EXTERNAL_GRAPHS = (
    *("far-signal", "far-signal-half", "highcut-small", "road-small", "road-scattered", "highcut", "road"),
    *("cora", "minesweeper", "tolokers", "chameleon-regression", "amazon-computers"),
)
AXIS_GRAPHS = ("far-signal", "critical-bridges", "river-network", "purchases", "highcut-small", "road-small")
LARGE_GRAPHS = ("highcut", "road")
COMBINATIONS_PER_GRAPH = 2
COMBINATION_VALUES: dict[str, tuple[float, ...]] = {
    "hidden": (32, 64, 128, 256),
    "layers": (2, 3, 4),
    "dropout": (0, 0.1, 0.2, 0.3, 0.5),
    "learning_rate": (0.003, 0.01, 0.03),
    "steps": (150, 250, 400, 800, 2000),
    "staleness": (4, 8, 8, 20),
}
# The largest product of hidden width, hidden layers and steps.
MAX_COMBINATION_WORK = 80_000
# The settings that the synchronous runs of a job do not share.
EXCHANGE_SETTINGS = frozenset(
    {
        "exchange",
        "row_tolerance",
        "staleness",
        "wire_bits",
        "correction",
        "guard",
        "precision",
        "synchronous_steps",
    }
)


@dataclass(frozen=True)
class Cell:
    section: str
    graph: str
    settings: Settings = field(default_factory=dict)
    # 0 is the partition count of the graph's own assignment.
    worker_count: int = 0
    # After each of these steps, the job continues on that many partitions with rebuilt caches.
    moves: Moves = ()
    # Every evaluated step from this one on counts as a last step. With None, only the job's own does.
    first_compared_step: int | None = 100
    seed_count: int = 3
    # The cell fails if fewer of its jobs read stale rows, because the others cannot show their effect.
    min_stale_job_share: float = 0

    def is_judged(self) -> bool:
        return self.section != "ablations"

    def describe_variant(self) -> str:
        changes = [
            f"{name} {value}" for name, value in self.settings.items() if (name, value) != ("hidden", 32)
        ]
        changes += [f"{self.worker_count} partitions"] if self.worker_count else []
        changes += [f"{len(self.moves)} moves to {self.moves[-1][1]}"] if self.moves else []
        return ", ".join(changes).replace("False", "off").replace("True", "on") or "none"

    def describe_cell(self) -> str:
        return f"{self.section} {self.graph} {self.describe_variant()}"


def list_axis_cells() -> list[Cell]:
    """Each cell changes the settings that it names, from the defaults with hidden 32."""
    axes: dict[str, tuple[float, ...]] = {
        "staleness": (1, 4, 5, 6, 7, 11, 15, 20),
        "dropout": (0.2, 0.5),
        "learning_rate": (0.003, 0.03),
        "layers": (2, 4),
    }
    variants: list[Settings] = [{name: value} for name, values in axes.items() for value in values]
    variants = [{}, *variants, {"staleness": 5, "dropout": 0.1}]
    variants += [{"optimizer": "whitened"}, {"optimizer": "whitened", "steps": 300}]
    cells = [Cell("axes", graph, {"hidden": 32, **variant}) for variant in variants for graph in AXIS_GRAPHS]
    cells += [Cell("axes", graph, {"hidden": 32}, count) for count in (4, 64) for graph in AXIS_GRAPHS]
    # A lone partition has no other to cancel its rounding errors, which matter most at a low rate.
    return cells + [Cell("axes", graph, {"hidden": 32, "learning_rate": 0.003}, 1) for graph in AXIS_GRAPHS]


def list_raw_data_cells() -> list[Cell]:
    variants: list[Settings] = [
        {"learning_rate": 0.002},
        {"learning_rate": 0.002, "dropout": 0.3},
        {"hidden": 32, "dropout": 0.3},
        {"hidden": 32, "optimizer": "whitened", "steps": 300},
    ]
    return [Cell("raw-data", graph, variant) for variant in variants for graph in RAW_DATA_GENERATORS]


def list_model_cells() -> list[Cell]:
    deep_gcn: Settings = {"model": "gcn", "layers": 5, "input_projection": True, "linear_head": "on"}
    variants: list[Settings] = [
        {"model": "gcn"},
        {"model": "gin"},
        {"model": "gat"},
        {"layers": 5, "residual": True, "layer_norm": True},
        deep_gcn,
    ]
    graphs = ("uncentered-tree", "heavy-tailed-counts", "critical-bridges", "road-small")
    cells = [Cell("models", graph, {"hidden": 32, **variant}) for variant in variants for graph in graphs]
    return [*cells, Cell("models", "uncentered-tree", {"hidden": 32, **deep_gcn, "dropout": 0.3})]


def list_large_graph_cells() -> list[Cell]:
    """Jobs that may become stale, and may send rows without dropout noise."""
    variants: list[Settings] = [{"hidden": 32}, {"hidden": 32, "dropout": 0.05}]
    cells = [Cell("large", graph, variant) for variant in variants for graph in LARGE_GENERATORS]
    variants = [{"dropout": 0.5}, {"dropout": 0.4, "model": "gcn"}, {"dropout": 0.4, "layer_norm": True}]
    graphs = ("road-sensor-200k", "heat-mesh-large", "heavy-tailed-counts")
    return cells + [
        Cell("large", graph, {"hidden": 32, **variant}, 32) for variant in variants for graph in graphs
    ]


def list_training_cells() -> list[Cell]:
    """Other losses, regularizers, schedules and targets, on graphs whose jobs can become stale."""
    variants: list[Settings] = [
        {"weight_decay": 5e-4},
        {"weight_decay": 5e-4, "layer_norm": True},
        {"optimizer": "adamw", "weight_decay": 0.01},
        {"learning_rate_schedule": "cosine"},
        {"loss": "focal"},
        {"class_weights": "balanced"},
    ]
    graphs = (STALE_GRAPH, "payments-large", "relay-ring-large", "upstream-sums-10")
    cells = [Cell("training", graph, {"hidden": 32, **variant}) for variant in variants for graph in graphs]
    variants = [{"hidden": 32}, {"hidden": 32, "learning_rate": 0.003, "steps": 700}]
    return cells + [Cell("training", graph, variant) for variant in variants for graph in DERIVED_GRAPHS]


def list_narrow_model_cells() -> list[Cell]:
    """A narrow model overfits late, so it has the evidence for stale rows more often."""
    graphs = ("road-sensor-100k", "relay-ring", "relay-ring-large", "river-network-large")
    return [
        Cell("narrow", graph, {"hidden": 16, "model": model})
        for model in ("sage", "gcn", "gin", "gat")
        for graph in graphs
    ]


def list_slow_cells() -> list[Cell]:
    """Jobs that are near a plateau at the end of their start, or whose accuracy then rises steeply."""
    stale_widths = {"plateau-after-start": 16} | {f"upstream-sums-{cut}": 32 for cut in (2, 10, 18)}
    return [
        Cell(
            "slow",
            graph,
            {"hidden": width, "steps": 600, "evaluation_interval": 1},
            seed_count=10,
            min_stale_job_share=0.7 if stale_widths.get(graph) == width else 0,
        )
        for width in (16, 32)
        for graph in PLATEAU_GENERATORS | UPSTREAM_SUM_GENERATORS
    ]


def list_exchange_cells() -> list[Cell]:
    """Settings and events that only stale steps feel: formats, bounds, a shrink and ten cache rebuilds."""
    variants: list[Settings] = [{"precision": "fp32"}, {"steps": 2000}]
    variants += [{"wire_bits": bit_count} for bit_count in (4, 16, 32)]
    variants += [{"staleness": bound} for bound in (4, 20, 64)]
    rebuilds = tuple((step, 16) for step in range(150, 370, 22))
    changes: list[tuple[Settings, Moves]] = [(variant, ()) for variant in variants]
    changes += [({"staleness": 4}, ((200, 10),)), ({}, rebuilds)]
    return [
        Cell("exchange", STALE_GRAPH, {**MAIN_JOB, **variant}, 16, moves, min_stale_job_share=1)
        for variant, moves in changes
    ]


def list_last_step_cells() -> list[Cell]:
    """A job that stops at a step has the model that a longer job evaluates there."""
    settings = {**MAIN_JOB, "steps": 1000, "evaluation_interval": 4}
    worker_counts = itertools.cycle((64, 16, 64, 1000, 16))
    return [
        Cell("last-steps", graph, settings, next(worker_counts), seed_count=1, min_stale_job_share=1)
        for graph in LAST_STEP_SEEDS
    ]


def list_expensive_cells() -> list[Cell]:
    cells = [Cell("axes", graph, {"hidden": 32}, 256) for graph in AXIS_GRAPHS]
    cells += [Cell("axes", graph, {"hidden": 256}) for graph in AXIS_GRAPHS]
    return cells + [Cell("axes", graph, {"hidden": 32, "steps": 2000}) for graph in AXIS_GRAPHS]


def draw_combination(graph: str, index: int) -> Cell:
    """Draws every setting at once. The draw depends on the arguments alone."""
    generator = random.Random(f"{graph} {index}")
    while True:
        settings = {name: generator.choice(values) for name, values in COMBINATION_VALUES.items()}
        if settings["hidden"] * (settings["layers"] - 1) * settings["steps"] <= MAX_COMBINATION_WORK:
            return Cell("combinations", graph, dict(settings), generator.choice((4, 8, 16, 32)))


def list_combination_cells() -> list[Cell]:
    graphs = [graph for graph in (*GENERATORS, *EXTERNAL_GRAPHS) if graph not in LARGE_GRAPHS]
    return [draw_combination(graph, index) for index in range(COMBINATIONS_PER_GRAPH) for graph in graphs]


def list_ablation_cells() -> list[Cell]:
    uncorrected: Settings = {"guard": False, "correction": False}
    variants: list[Settings] = [
        {"guard": False},
        uncorrected,
        {"guard": False, "layers": 4},
        {"guard": False, "precision": "fp32"},
        {"guard": False, "wire_bits": 32},
    ]
    graphs = ("far-signal", "far-signal-half", "river-network", "purchases")
    return [Cell("ablations", graph, {"hidden": 32, **variant}) for variant in variants for graph in graphs]


def list_cells() -> list[Cell]:
    return [
        *(Cell("defaults", graph) for graph in (*GENERATORS, *RAW_DATA_GENERATORS, *EXTERNAL_GRAPHS)),
        Cell("defaults", STAND_IN, MAIN_JOB, 64, min_stale_job_share=1),
        *list_raw_data_cells(),
        *list_model_cells(),
        *list_large_graph_cells(),
        *list_narrow_model_cells(),
        *list_slow_cells(),
        *list_training_cells(),
        *list_axis_cells(),
        *list_exchange_cells(),
        *list_ablation_cells(),
        *list_combination_cells(),
        Cell("defaults", WIDE_STAND_IN, {"hidden": 256, "dropout": 0.1}, 16),
        *list_expensive_cells(),
        *list_last_step_cells(),
    ]

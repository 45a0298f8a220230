"""The cells of the accuracy matrix, cheapest and most important first."""

from dataclasses import dataclass, field

from bench.accuracy.graphs import GENERATORS

Settings = dict[str, int | float | bool | str]

STAND_IN = "road-sensor-1m"
WIDE_STAND_IN = "road-sensor-wide"
# The flags of `halograph generate road-sensor`.
ROAD_SENSOR_FLAGS = {STAND_IN: ("--nodes", 1_000_000), WIDE_STAND_IN: ("--nodes", 100_000, "--features", 256)}
EXTERNAL_GRAPHS = (
    *("far-signal", "far-signal-half", "highcut-small", "road-small", "road-scattered", "highcut", "road"),
    *("cora", "minesweeper", "tolokers", "chameleon-regression", "amazon-computers"),
)
AXIS_GRAPHS = ("far-signal", "critical-bridges", "river-network", "purchases", "highcut-small", "road-small")
# The settings that the synchronous twin of a job does not share.
EXCHANGE_SETTINGS = frozenset({"staleness", "wire_bits", "correction", "guard", "precision"})


@dataclass(frozen=True)
class Cell:
    section: str
    graph: str
    settings: Settings = field(default_factory=dict)
    # 0 is the partition count of the graph's own assignment.
    worker_count: int = 0

    def get_synchronous_settings(self) -> Settings:
        shared = {name: value for name, value in self.settings.items() if name not in EXCHANGE_SETTINGS}
        return {**shared, "staleness": 0, "precision": "fp32"}


def list_axis_cells() -> list[Cell]:
    """Each cell changes the settings that it names, from the defaults with hidden 32."""
    axes: dict[str, tuple[float, ...]] = {
        "staleness": (1, 2, 4, 20),
        "dropout": (0.2, 0.5),
        "learning_rate": (0.003, 0.03),
        "layers": (2, 4),
        "steps": (150,),
    }
    variants: list[Settings] = [{name: value} for name, values in axes.items() for value in values]
    variants = [{}, *variants, {"steps": 150, "dropout": 0.5}]
    cells = [Cell("axes", graph, {"hidden": 32, **variant}) for variant in variants for graph in AXIS_GRAPHS]
    cells += [Cell("axes", graph, {"hidden": 32}, count) for count in (4, 64) for graph in AXIS_GRAPHS]
    return cells


def list_expensive_cells() -> list[Cell]:
    graphs = ("far-signal", "critical-bridges", "purchases")
    cells = [Cell("axes", graph, {"hidden": 32}, 256) for graph in (*graphs, "road-small")]
    cells += [Cell("axes", graph, {"hidden": 256}) for graph in graphs]
    return cells + [Cell("axes", graph, {"hidden": 32, "steps": 2000}) for graph in AXIS_GRAPHS]


def list_ablation_cells() -> list[Cell]:
    uncorrected: Settings = {"guard": False, "correction": False}
    variants: list[Settings] = [
        {"guard": False},
        uncorrected,
        {**uncorrected, "steps": 150},
        {"guard": False, "layers": 4},
        {"guard": False, "precision": "fp32"},
        {"guard": False, "wire_bits": 32},
    ]
    graphs = ("far-signal", "far-signal-half", "river-network", "purchases")
    return [Cell("ablations", graph, {"hidden": 32, **variant}) for variant in variants for graph in graphs]


def list_cells() -> list[Cell]:
    return [
        *(Cell("defaults", graph) for graph in (*GENERATORS, *EXTERNAL_GRAPHS)),
        Cell("defaults", STAND_IN, {"hidden": 32, "dropout": 0.1}, 64),
        *list_axis_cells(),
        *list_ablation_cells(),
        Cell("defaults", WIDE_STAND_IN, {"hidden": 256}, 16),
        *list_expensive_cells(),
    ]

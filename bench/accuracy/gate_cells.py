"""The cells of the gate."""

from dataclasses import dataclass

from bench.accuracy.runner import Settings

SMALL, MEDIUM, LARGE = 100_000, 250_000, 1_000_000
MAIN_JOB: Settings = {"hidden": 32, "dropout": 0.1}
NARROW: Settings = {"hidden": 32}
LAB_MODEL: Settings = {"hidden": 256, "dropout": 0.1}
NORMALIZED: Settings = {"hidden": 32, "layers": 5, "residual": True, "layer_norm": True, "dropout": 0.1}
DEEP_GCN: Settings = {"hidden": 32, "layers": 16, "model": "gcn", "residual": True, "layer_norm": True}
PRE_NORM_GCN: Settings = {"hidden": 32, "layers": 16, "model": "gcn", "pre_norm": True}
GAT: Settings = {"hidden": 32, "model": "gat", "heads": 2}
GIN: Settings = {"hidden": 32, "model": "gin"}
CAPTURED: Settings = {"layer": "gatv2"}
WHITENED: Settings = {"hidden": 32, "optimizer": "whitened"}
UNSCALED: Settings = {"hidden": 32, "standardize": "off"}
PLATEAU: Settings = {"hidden": 16, "steps": 600}
FORECAST: Settings = {"hidden": 32, "layers": 2, "steps": 300, "evaluation_interval": 100}
FORECAST |= {"batch_size": 1, "evaluation_windows": 8}


@dataclass(frozen=True)
class GateCell:
    # A kind of scalable_graphs.py or derived_graphs.py, or the stem of a real graph's file.
    kind: str
    node_count: int
    model: str
    settings: Settings
    seed_count: int
    # Without its controls, a cell is never chaotic, so any miss fails it.
    has_controls: bool = False
    block_count: int = 32

    def describe_cell(self) -> str:
        return f"{self.kind} {self.node_count // 1000}k {self.model}"

    def supports_mixed_precision(self) -> bool:
        return self.settings.get("model") != "gat" and self.settings.keys().isdisjoint(
            ("layer", "pre_norm", "batch_size")
        )

    def estimate_memory_bytes(self) -> int:
        """Within about 30% of the peaks on 100,000 nodes."""
        value_count = int(self.settings.get("hidden", 64)) * int(self.settings.get("layers", 3))
        return self.node_count * (1_300 + 20 * value_count + 1_500 * self.kind.endswith("links"))


# The most informative cells are first.
GATE_CELLS = [
    GateCell("road", LARGE, "main", MAIN_JOB, 3),
    GateCell("faint-direction", LARGE, "sage", NARROW, 3),
    GateCell("plateau", LARGE, "sage", PLATEAU, 3, has_controls=True),
    GateCell("proximity-links", LARGE, "sage", NARROW, 1),
    GateCell("faint-column", LARGE, "unscaled", UNSCALED, 2),
    GateCell("outliers", LARGE, "unscaled", UNSCALED, 2),
    GateCell("road", LARGE, "whitened", WHITENED, 2),
    GateCell("skewed-targets", LARGE, "sage", NARROW, 2),
    GateCell("rare-tags", LARGE, "sage", NARROW, 2),
    GateCell("paris", LARGE, "normalized", NORMALIZED, 1),
    GateCell("distant-signal", LARGE, "gat", GAT, 1),
    GateCell("road-wide", LARGE, "lab", {**LAB_MODEL, "steps": 200}, 1),
    GateCell("power-law", LARGE, "main", MAIN_JOB, 2),
    GateCell("heterophily", LARGE, "gcn-16", {**DEEP_GCN, "steps": 200}, 1),
    GateCell("heterophily", LARGE, "captured", CAPTURED, 1),
    GateCell("road-series", LARGE, "sage", FORECAST, 1),
    GateCell("outliers", LARGE, "normalized", NORMALIZED, 1),
    GateCell("road-edges", LARGE, "sage", NARROW, 1),
    GateCell("heterophily", LARGE, "gin", GIN, 1),
    GateCell("distant-signal", LARGE, "dropout", {**NARROW, "dropout": 0.5}, 2),
    GateCell("road", LARGE, "main-256-blocks", MAIN_JOB, 1, block_count=256),
    GateCell("road", MEDIUM, "main", MAIN_JOB, 3),
    GateCell("faint-direction", MEDIUM, "sage", NARROW, 3, has_controls=True),
    GateCell("faint-column", MEDIUM, "unscaled", UNSCALED, 3),
    GateCell("outliers", MEDIUM, "sage", NARROW, 3),
    GateCell("power-law", MEDIUM, "gcn-16-pre-norm", PRE_NORM_GCN, 1),
    GateCell("power-law", MEDIUM, "gat", GAT, 2),
    GateCell("distant-signal", MEDIUM, "whitened", WHITENED, 3),
    GateCell("skewed-targets", MEDIUM, "whitened", WHITENED, 3),
    GateCell("minesweeper", MEDIUM, "normalized", NORMALIZED, 2),
    GateCell("road-wide", SMALL, "lab", LAB_MODEL, 1, block_count=16),
    GateCell("paris", SMALL, "layer-norm", {**NARROW, "layer_norm": True}, 3, True, 16),
    GateCell("tolokers", SMALL, "main", MAIN_JOB, 2, block_count=16),
    GateCell("proximity-links", SMALL, "sage", {**NARROW, "steps": 200}, 3, True, 8),
    GateCell("road-links", SMALL, "sage", {**NARROW, "steps": 200}, 1, block_count=8),
    GateCell("road", SMALL, "main", MAIN_JOB, 5, block_count=16),
    GateCell("road-series", SMALL, "sage", {**FORECAST, "batch_size": 4}, 2, block_count=16),
    GateCell("distant-signal", SMALL, "captured", CAPTURED, 2, block_count=16),
    GateCell("plateau", SMALL, "sage", PLATEAU, 3, True, 16),
    GateCell("power-law", SMALL, "sage", NARROW, 3, True, 16),
    GateCell("outliers", SMALL, "unscaled", UNSCALED, 3, True, 16),
    GateCell("skewed-targets", SMALL, "sage", NARROW, 3, True, 16),
]

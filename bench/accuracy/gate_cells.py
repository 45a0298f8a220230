"""The cells of the gate."""

from dataclasses import dataclass

from bench.accuracy.runner import Settings

# The size from which a job is approximate by default.
LARGE = 1_000_000
MAIN_JOB: Settings = {"hidden": 32, "dropout": 0.1}
NARROW: Settings = {"hidden": 32}
LAB_MODEL: Settings = {"hidden": 256, "dropout": 0.1}
NORMALIZED: Settings = {"hidden": 32, "layers": 5, "residual": True, "layer_norm": True, "dropout": 0.1}
DEEP_GCN: Settings = {"hidden": 32, "layers": 16, "model": "gcn", "residual": True, "layer_norm": True}
PRE_NORM_GCN: Settings = {"hidden": 32, "layers": 16, "model": "gcn", "pre_norm": True}
LAYER_NORM: Settings = {"hidden": 32, "layer_norm": True}
GAT: Settings = {"hidden": 32, "model": "gat", "heads": 2}
GIN: Settings = {"hidden": 32, "model": "gin"}
CAPTURED: Settings = {"layer": "gatv2"}
WHITENED: Settings = {"hidden": 32, "optimizer": "whitened"}
UNSCALED: Settings = {"hidden": 32, "standardize": "off"}
PLATEAU: Settings = {"hidden": 16, "steps": 600}
# A scheduled evaluation has other test windows than a result, so a forecast has no earlier last step.
FORECAST: Settings = {"hidden": 32, "layers": 2, "steps": 300, "evaluation_interval": 300}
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


GATE_CELLS = [
    GateCell("road", LARGE, "main", MAIN_JOB, 5),
    GateCell("road", LARGE, "whitened", WHITENED, 3),
    GateCell("road", LARGE, "main-256-blocks", MAIN_JOB, 2, block_count=256),
    GateCell("power-law", LARGE, "main", MAIN_JOB, 3),
    GateCell("distant-signal", LARGE, "dropout", {**NARROW, "dropout": 0.5}, 3),
    GateCell("proximity-links", LARGE, "sage", NARROW, 3, has_controls=True),
    GateCell("road-series", LARGE, "sage", FORECAST, 2),
    GateCell("outliers", LARGE, "normalized", NORMALIZED, 2),
    GateCell("distant-signal", LARGE, "gat", GAT, 2),
    GateCell("road-wide", LARGE, "lab", {**LAB_MODEL, "steps": 300}, 3, has_controls=True),
    GateCell("road", LARGE, "gcn-16", {**DEEP_GCN, "steps": 300}, 3, has_controls=True),
    GateCell("road", LARGE, "gcn-16-pre-norm", {**PRE_NORM_GCN, "steps": 200}, 3, has_controls=True),
    GateCell("heterophily", LARGE, "captured", CAPTURED, 2),
    GateCell("faint-direction", LARGE, "sage", NARROW, 10, has_controls=True),
    GateCell("faint-column", LARGE, "unscaled", UNSCALED, 10, has_controls=True),
    GateCell("plateau", LARGE, "sage", PLATEAU, 10, has_controls=True),
    GateCell("outliers", LARGE, "unscaled", UNSCALED, 10, has_controls=True),
    GateCell("skewed-targets", LARGE, "sage", NARROW, 10, has_controls=True),
    GateCell("rare-tags", LARGE, "sage", NARROW, 10, has_controls=True),
    GateCell("heterophily", LARGE, "gin", GIN, 10, has_controls=True),
    GateCell("road-edges", LARGE, "sage", NARROW, 10, has_controls=True),
    GateCell("paris", LARGE, "layer-norm", LAYER_NORM, 10, has_controls=True),
]

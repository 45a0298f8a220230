"""A small graph as text tables."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np

from .graphs import make_community_graph

NODE_COUNT = 400
GRAPH = make_community_graph(NODE_COUNT, class_count=3, feature_count=2, seed=3)
NODE_IDS = np.arange(NODE_COUNT)
EDGES = np.random.default_rng(0).permutation(GRAPH.edge_index.T)
FEATURES = (2 * np.eye(3, 2)[GRAPH.labels] + np.random.default_rng(0).normal(size=(NODE_COUNT, 2))).round(3)
LABELS = GRAPH.labels
NODE_COLUMNS = {"id": NODE_IDS, "speed": FEATURES[:, 0], "flow": FEATURES[:, 1], "label": LABELS}


def write_rows(path: Path, header: str | None, rows: Iterable[Iterable[Any]], delimiter: str = ",") -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    lines = [delimiter.join(map(str, row)) for row in rows]
    path.write_text("".join(f"{line}\n" for line in ([] if header is None else [header]) + lines))
    return path


def write_tables(directory: Path, **changes: Iterable[Any] | None) -> Path:
    """Writes edges.csv and nodes.csv. A change adds or replaces a node column, or removes it if None."""
    columns = {name: values for name, values in {**NODE_COLUMNS, **changes}.items() if values is not None}
    write_rows(directory / "edges.csv", "source,target", EDGES)
    write_rows(directory / "nodes.csv", ",".join(columns), zip(*columns.values(), strict=True))
    return directory

"""A small graph with targets on its edges, for the tests of node pairs."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .dataset_reader import StoredPairs, read_pairs
from .importing import SPLIT_NAMES, run_prepare

NODE_COUNT = 300
EDGE_COUNT = 2000
_generator = np.random.default_rng(5)
# Distinct edges.
EDGES = np.stack(np.divmod(_generator.choice(NODE_COUNT**2, EDGE_COUNT, replace=False), NODE_COUNT))
FEATURES = _generator.normal(size=(NODE_COUNT, 3)).astype(np.float32)
EDGE_FEATURES = _generator.normal(size=(EDGE_COUNT, 2)).astype(np.float32)
FLOWS = 5000 + 800 * (FEATURES[EDGES[0], 0] + FEATURES[EDGES[1], 1] + EDGE_FEATURES[:, 0])
SPLITS = _generator.choice(4, EDGE_COUNT, p=[0.05, 0.55, 0.2, 0.2])
SPLIT_ARRAYS = {
    f"{name}_index": np.flatnonzero(split == SPLITS)
    for split, name in enumerate(["train", "valid", "test"], 1)
}
SAMPLE_WEIGHTS = _generator.random(EDGE_COUNT).astype(np.float32)
NODE_IDS = np.array([f"n{7 * node % NODE_COUNT}" for node in range(NODE_COUNT)])
NODE_COLUMNS = {"id": NODE_IDS, **{f"x{index}": column for index, column in enumerate(FEATURES.T)}}
ENDPOINT_COLUMNS = {"source": NODE_IDS[EDGES[0]], "destination": NODE_IDS[EDGES[1]]}
EDGE_COLUMNS = {
    **ENDPOINT_COLUMNS,
    "length": EDGE_FEATURES[:, 0],
    "lanes": EDGE_FEATURES[:, 1],
    "flow": FLOWS,
    "split": SPLIT_NAMES[SPLITS],
    "importance": SAMPLE_WEIGHTS,
}


def write_columns(path: Path, columns: Mapping[str, Any], has_header: bool = True) -> Path:
    rows = [*([columns] if has_header else []), *zip(*columns.values(), strict=True)]
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    return path


def write_graph_tables(parent_directory: Path, edge_columns: Mapping[str, Any] = EDGE_COLUMNS) -> Path:
    directory = parent_directory / "tables"
    directory.mkdir(exist_ok=True)
    write_columns(directory / "nodes.csv", NODE_COLUMNS)
    write_columns(directory / "edges.csv", edge_columns)
    return directory


def replace_value(values: NDArray[Any], index: Any, value: object) -> NDArray[Any]:
    values = values.copy()
    values[index] = value
    return values


def write_layout(parent_directory: Path, **arrays: NDArray[Any] | None) -> Path:
    """Writes the graph's edges and features, and `arrays`, to a new subdirectory."""
    directory = parent_directory / f"layout{len(list(parent_directory.iterdir()))}"
    directory.mkdir()
    for name, values in {"edge_index": EDGES, "features": FEATURES, **arrays}.items():
        if values is not None:
            np.save(directory / f"{name}.npy", values)
    return directory


def import_pairs(path: Path, *flags: object) -> StoredPairs:
    run_prepare(path, *flags)
    return read_pairs(path.parent / "dataset")

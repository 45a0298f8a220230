"""The main job's graph."""

import hashlib
import subprocess
import sys
from pathlib import Path


def run_halograph(binary: Path, *arguments: object) -> None:
    subprocess.run([binary, *map(str, arguments)], check=True, stdout=sys.stderr)


def prepare_road_sensor(binary: Path, root: Path, node_count: int, feature_count: int, seed: int) -> Path:
    """Returns a directory in `root` with graph/ in the NumPy layout and its dataset/, made on first use."""
    directory = root / f"road-{node_count}-{feature_count}-{seed}"
    if not (directory / "dataset").exists():
        directory.mkdir(parents=True, exist_ok=True)
        sizes = ["--nodes", node_count, "--features", feature_count, "--seed", seed]
        run_halograph(binary, "generate", "road-sensor", *sizes, "--output", directory / "graph")
        run_halograph(binary, "prepare", directory / "graph", "--output", directory / "dataset")
    return directory


def prepare_graph(binary: Path, root: Path, graph: Path) -> Path:
    """Like prepare_road_sensor, for the NumPy layout at the absolute path `graph`."""
    directory = root / f"{graph.name}-{hashlib.sha256(bytes(graph)).hexdigest()[:8]}"
    if not directory.exists():
        directory.mkdir(parents=True)
        (directory / "graph").symlink_to(graph)
    if not (directory / "dataset").exists():
        run_halograph(binary, "prepare", graph, "--output", directory / "dataset")
    return directory

"""Writes the tables of docs/guide/tutorial.md: a grid of junctions with noisy sensors.

A junction is busy if its true traffic is above the mean. That varies slowly across the grid, so the sensors
of its neighbors improve a prediction.
"""

import argparse
import csv
import math
import random
from pathlib import Path

GRID_WIDTH = 60
LABELED_SHARE = 0.5


def write_nodes(path: Path, generator: random.Random) -> None:
    phase = generator.uniform(0, math.tau)
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["id", "vehicles", "speed", "control", "state"])
        for index in range(GRID_WIDTH**2):
            row, column = divmod(index, GRID_WIDTH)
            traffic = math.sin(row / 5 + phase) + math.cos(column / 7 + phase)
            vehicle_count = round(generator.gauss(600 + 100 * traffic, 120))
            speed = round(generator.gauss(45 - 5 * traffic, 6), 1)
            control = generator.choice(["lights", "roundabout", "stop"])
            state = "busy" if traffic > 0 else "calm"
            is_labeled = generator.random() < LABELED_SHARE
            writer.writerow([f"junction-{index}", vehicle_count, speed, control, state if is_labeled else ""])


def write_edges(path: Path) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["source", "destination"])
        for index in range(GRID_WIDTH**2):
            row, column = divmod(index, GRID_WIDTH)
            if column + 1 < GRID_WIDTH:
                writer.writerow([f"junction-{index}", f"junction-{index + 1}"])
            if row + 1 < GRID_WIDTH:
                writer.writerow([f"junction-{index}", f"junction-{index + GRID_WIDTH}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives nodes.csv and edges.csv")
    parser.add_argument("--seed", type=int, default=0, help="selects the traffic and the readings")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    write_nodes(options.output_directory / "nodes.csv", random.Random(options.seed))
    write_edges(options.output_directory / "edges.csv")


if __name__ == "__main__":
    main()

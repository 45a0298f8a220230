"""Runs the accuracy matrix, one job per core. Exits with status 1 if it does not pass."""

import argparse
import re
import sys
from pathlib import Path

from bench.accuracy.cells import Cell, list_cells
from bench.accuracy.comparison import compare_cells
from bench.accuracy.report import format_report, plot_gaps
from bench.accuracy.runner import Runner


def make_parser(program: str, description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=program, description=description)
    parser.add_argument("--output", type=Path, default=Path("build/accuracy"), help="keeps finished jobs")
    parser.add_argument(
        "--graphs", type=Path, help="external graphs: NAME/ in the NumPy layout, with partition.npy"
    )
    parser.add_argument("--build", type=Path, default=Path("build/release"), help="directory of the programs")
    parser.add_argument("--cells", default="", help="regular expression for 'SECTION GRAPH CHANGE'")
    return parser


def select_cells(runner: Runner, cells: list[Cell], pattern: str) -> list[Cell]:
    """Prepares the graphs of the cells that match `pattern`, and returns the cells whose graph exists."""
    cells = [cell for cell in cells if re.search(pattern, cell.describe_cell())]
    for name in dict.fromkeys(cell.graph for cell in cells):
        if not runner.prepare_graph(name):
            print(f"Skipping graph {name}, which is not in --graphs.", file=sys.stderr)
    return [cell for cell in cells if cell.graph in runner.graphs]


def main() -> int:
    parser = make_parser("bench/accuracy.sh", __doc__)
    parser.add_argument("--first-seed", type=int, default=0, help="a cell's jobs have consecutive seeds")
    arguments = parser.parse_args()
    runner = Runner(arguments.build, arguments.output, arguments.graphs, adds_test_split=True)
    cells = select_cells(runner, list_cells(), arguments.cells)
    results = compare_cells(runner, cells, arguments.first_seed)
    plot_gaps(results, arguments.output / "accuracy.png")
    print(format_report(results))
    job_count = sum(len(result.comparisons) for result in results)
    miss_count = sum(len(result.list_misses()) for result in results)
    failure_count = sum(result.is_failure() for result in results)
    stale_count = sum(result.count_stale_jobs() for result in results)
    print(f"Of {job_count} jobs, {stale_count} read stale rows and {miss_count} miss.")
    print(f"{failure_count} of {len(cells)} cells fail.")
    return 0 if cells and not failure_count else 1


if __name__ == "__main__":
    sys.exit(main())

"""Runs the accuracy matrix, one job per core. Exits with status 1 if a cell is behind or unfinished."""

import argparse
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.accuracy.cells import Cell, list_cells
from bench.accuracy.report import describe_variant, format_report, plot_gaps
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


def run_jobs(runner: Runner, jobs: list[str]) -> None:
    # A job's threads wake each other often, which is cheapest on one core. Children inherit the affinity.
    cores = list(os.sched_getaffinity(0))
    with ThreadPoolExecutor(
        len(cores), initializer=lambda: os.sched_setaffinity(0, [cores.pop()])
    ) as executor:
        for index, outcome in enumerate(executor.map(runner.run_job, jobs)):
            print(f"{index + 1}/{len(jobs)} {outcome['job']}", file=sys.stderr)


def select_cells(runner: Runner, cells: list[Cell], pattern: str) -> list[Cell]:
    """Prepares the graphs of the cells that match `pattern`, and returns the cells whose graph exists."""
    cells = [
        cell for cell in cells if re.search(pattern, f"{cell.section} {cell.graph} {describe_variant(cell)}")
    ]
    for name in dict.fromkeys(cell.graph for cell in cells):
        if not runner.prepare_graph(name):
            print(f"Skipping graph {name}, which is not in --graphs.", file=sys.stderr)
    return [cell for cell in cells if cell.graph in runner.graphs]


def main() -> int:
    parser = make_parser("bench/accuracy.sh", __doc__)
    parser.add_argument(
        "--report-only", action="store_true", help="summarize the finished cells and run nothing"
    )
    arguments = parser.parse_args()
    runner = Runner(arguments.build, arguments.output, arguments.graphs)
    cells = select_cells(runner, list_cells(), arguments.cells)
    while not arguments.report_only and (jobs := runner.list_pending_jobs(cells)):
        run_jobs(runner, jobs)
    results = [result for cell in cells if (result := runner.summarize_cell(cell)) is not None]
    plot_gaps(results, arguments.output / "accuracy.png")
    print(format_report(results))
    miss_count = sum(result.is_miss() for result in results)
    print(f"{len(results)} of {len(cells)} cells finished; {miss_count} more than one point behind.")
    return 0 if cells and len(results) == len(cells) and not miss_count else 1


if __name__ == "__main__":
    sys.exit(main())

"""Summarizes the outcomes of the matrix as Markdown tables and a plot."""

import statistics
from pathlib import Path

from bench.accuracy.cells import Cell
from bench.accuracy.results import MAX_GAP_POINTS, CellResult, Comparison

COLUMNS = [
    "Graph",
    "Settings",
    "Seeds",
    "Synchronous",
    "Mean final gap: validation, test",
    "Worst gap",
    "Jobs with stale rows",
    "Fresh steps",
    "Misses",
]
MISS_COLUMNS = ["Cell", "Seed", "Last step", "Split", "Gap", "The reference's range over worker counts"]


def format_table(header: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [header, ["---"] * len(header), *rows])


def format_row(result: CellResult) -> list[str]:
    gaps = result.list_final_gaps().values()
    return [
        result.cell.graph,
        result.cell.describe_variant(),
        str(len(result.comparisons)),
        f"{statistics.mean(run.synchronous_score for run in result.comparisons):.1f}",
        ", ".join(f"{statistics.mean(split_gaps):+.2f}" for split_gaps in gaps),
        f"{result.get_worst_gap():+.2f}",
        str(result.count_stale_jobs()),
        f"{result.get_fresh_share():.0%}",
        f"**{len(result.list_misses())}, fails**" if result.is_failure() else str(len(result.list_misses())),
    ]


def format_miss(cell: Cell, miss: Comparison) -> list[str]:
    values = (
        miss.seed,
        miss.worst_step,
        miss.worst_split,
        f"{miss.worst_gap:.2f}",
        f"{miss.reference_spread:.2f}",
    )
    return [cell.describe_cell(), *map(str, values)]


def format_report(results: list[CellResult]) -> str:
    sections: dict[str, list[list[str]]] = {}
    for result in results:
        sections.setdefault(result.cell.section, []).append(format_row(result))
    tables = {section: format_table(COLUMNS, rows) for section, rows in sections.items()}
    if misses := [format_miss(result.cell, miss) for result in results for miss in result.list_misses()]:
        tables["misses"] = format_table(MISS_COLUMNS, misses)
    return "\n".join(f"## {title}\n\n{table}" for title, table in tables.items())


def plot_gaps(results: list[CellResult], path: Path) -> None:
    """Draws one point per cell, colored by its share of fresh steps."""
    from matplotlib.figure import Figure  # Only this function needs matplotlib.

    results = [result for result in results if result.cell.is_judged()]
    graphs = list(dict.fromkeys(result.cell.graph for result in results))
    figure = Figure(figsize=(8, 10), layout="constrained")
    axes = figure.add_subplot()
    points = axes.scatter(
        [result.get_worst_gap() for result in results],
        [graphs.index(result.cell.graph) for result in results],
        c=[100 * result.get_fresh_share() for result in results],
        cmap="coolwarm",
        vmin=0,
        vmax=100,
        edgecolors="black",
        linewidths=0.4,
    )
    axes.axvline(-MAX_GAP_POINTS, color="black", linestyle="--", linewidth=1)
    axes.set_yticks(range(len(graphs)), graphs)
    axes.invert_yaxis()
    axes.grid(alpha=0.3)
    axes.set_xlabel("Worst gap of a cell's seeds, splits and last steps, in points")
    figure.colorbar(points, label="Fresh steps, %")
    figure.savefig(path, dpi=100)

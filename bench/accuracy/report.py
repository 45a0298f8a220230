"""Summarizes the outcomes of the matrix as Markdown tables and a plot."""

import statistics
from pathlib import Path

from bench.accuracy.cells import Cell
from bench.accuracy.results import MAX_GAP_POINTS, CellResult

COLUMNS = [
    "Graph",
    "Settings",
    "Seeds",
    "Synchronous",
    "Gap: mean, worst",
    "Guarded gap: mean, worst",
    "Fresh steps",
    "Miss",
]


def format_table(header: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [header, ["---"] * len(header), *rows])


def describe_variant(cell: Cell) -> str:
    changes = [f"{name} {value}" for name, value in cell.settings.items() if (name, value) != ("hidden", 32)]
    changes += [f"{cell.worker_count} partitions"] if cell.worker_count else []
    changes += [f"{len(cell.moves)} moves to {cell.moves[-1][1]}"] if cell.moves else []
    return ", ".join(changes).replace("False", "off") or "none"


def format_row(result: CellResult) -> list[str]:
    return [
        result.cell.graph,
        describe_variant(result.cell),
        str(len(result.comparisons)),
        "{:.1f} to {:.1f}".format(*result.get_synchronous_range()),
        *(f"{statistics.mean(gaps):+.1f}, {min(gaps):+.1f}" for gaps in result.list_gaps()),
        f"{result.get_fresh_share():.0%}",
        ("**run**" if result.is_judged_by_run() else "**mean**") if result.is_miss() else "",
    ]


def format_report(results: list[CellResult]) -> str:
    sections: dict[str, list[list[str]]] = {}
    for result in results:
        sections.setdefault(result.cell.section, []).append(format_row(result))
    return "\n".join(f"## {section}\n\n{format_table(COLUMNS, rows)}" for section, rows in sections.items())


def plot_gaps(results: list[CellResult], path: Path) -> None:
    """Draws one point per cell, colored by its share of fresh steps."""
    from matplotlib.figure import Figure  # Only this function needs matplotlib.

    results = [result for result in results if result.cell.section != "ablations"]
    graphs = list(dict.fromkeys(result.cell.graph for result in results))
    figure = Figure(figsize=(8, 7), layout="constrained")
    axes = figure.add_subplot()
    points = axes.scatter(
        [result.get_judged_gap() for result in results],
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
    axes.set_xlabel("Validation score minus the synchronous run's, in points")
    figure.colorbar(points, label="Fresh steps, %")
    figure.savefig(path, dpi=100)

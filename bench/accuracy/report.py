"""Summarizes the outcomes of the matrix as Markdown tables and a plot."""

import functools
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.accuracy.cells import COMBINATION_VALUES, Cell
from bench.accuracy.runner import MAX_GAP_POINTS, SEED_COUNTS, Runner, compute_standard_error


@dataclass(frozen=True)
class CellResult:
    cell: Cell
    worker_count: int
    synchronous_score: float
    gaps: list[float]  # by seed, in points; negative is behind
    fresh_share: float
    damped_share: float

    def get_gap(self) -> float:
        return statistics.mean(self.gaps)

    def is_miss(self) -> bool:
        return self.cell.section != "ablations" and self.get_gap() < -MAX_GAP_POINTS

    def format_gap(self) -> str:
        text = f"{self.get_gap():+.1f} ± {compute_standard_error(self.gaps):.1f}"
        return f"**{text}**" if self.is_miss() else text


def summarize_cell(runner: Runner, cell: Cell) -> CellResult | None:
    """Returns None unless every job of the cell has run."""
    pairs = runner.list_job_pairs(cell)
    gaps = runner.compute_gaps(cell, pairs)
    if gaps is None:
        return None
    outcomes = [(runner.run_job(job), runner.run_job(twin)) for job, twin in pairs]
    graph = runner.graphs[cell.graph]
    return CellResult(
        cell,
        cell.worker_count or graph.partition_count,
        statistics.mean(graph.get_score(twin) for _, twin in outcomes),
        gaps,
        statistics.mean(job["fresh_step_count"] / twin["fresh_step_count"] for job, twin in outcomes),
        statistics.mean(job["damped_step_count"] / twin["fresh_step_count"] for job, twin in outcomes),
    )


def format_table(header: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [header, ["---"] * len(header), *rows])


def format_graph_table(results: list[CellResult], setting_names: Sequence[str] = ()) -> str:
    rows = [
        [
            result.cell.graph,
            *(str(result.cell.settings[name]) for name in setting_names),
            str(result.worker_count),
            str(len(result.gaps)),
            f"{result.synchronous_score:.1f}",
            result.format_gap(),
            f"{result.fresh_share:.0%}",
            f"{result.damped_share:.0%}",
        ]
        for result in results
    ]
    result_names = ["Partitions", "Seeds", "Synchronous", "Gap", "Fresh steps", "Damped steps"]
    return format_table(["Graph", *setting_names, *result_names], rows)


def describe_variant(cell: Cell) -> str:
    changes = [f"{name} {value}" for name, value in cell.settings.items() if (name, value) != ("hidden", 32)]
    changes += [f"{cell.worker_count} partitions"] if cell.worker_count else []
    return ", ".join(changes).replace("False", "off") or "none"


def format_variant_table(results: list[CellResult]) -> str:
    graphs = list(dict.fromkeys(result.cell.graph for result in results))
    rows: dict[str, dict[str, str]] = {}
    for result in results:
        seeds = f", {len(result.gaps)} seeds" if len(result.gaps) > SEED_COUNTS[0] else ""
        share = f" ({result.fresh_share:.0%}{seeds})" if result.cell.section == "axes" else ""
        rows.setdefault(describe_variant(result.cell), {})[result.cell.graph] = result.format_gap() + share
    table_rows = [[variant, *(row.get(graph, "") for graph in graphs)] for variant, row in rows.items()]
    return format_table(["Change", *graphs], table_rows)


def format_report(results: list[CellResult]) -> str:
    formatters: dict[str, Callable[[list[CellResult]], str]] = {
        "defaults": format_graph_table,
        "axes": format_variant_table,
        "combinations": functools.partial(format_graph_table, setting_names=list(COMBINATION_VALUES)),
        "ablations": format_variant_table,
    }
    return "\n".join(
        f"## {section}\n\n{format_section([result for result in results if result.cell.section == section])}"
        for section, format_section in formatters.items()
    )


def plot_gaps(results: list[CellResult], path: Path) -> None:
    """Draws one point per cell, colored by its share of fresh steps."""
    from matplotlib.figure import Figure  # Only this function needs matplotlib.

    results = [result for result in results if result.cell.section != "ablations"]
    graphs = list(dict.fromkeys(result.cell.graph for result in results))
    figure = Figure(figsize=(8, 5), layout="constrained")
    axes = figure.add_subplot()
    points = axes.scatter(
        [result.get_gap() for result in results],
        [graphs.index(result.cell.graph) for result in results],
        c=[100 * result.fresh_share for result in results],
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

"""Stores the scores of the gate's runs as they finish, and summarizes them."""

import json
import statistics
import threading
from dataclasses import asdict, dataclass, field
from pathlib import Path

from bench.accuracy.controls import (
    RESULT_STEP,
    STEP_GROUPS,
    CellGaps,
    Gaps,
    SeedGaps,
    list_misses,
    list_worst_gaps,
    measure_miss_shares,
)

CONTROL_ROLES = ("weights", "masks")


@dataclass(frozen=True)
class RunRecord:
    cell: str
    seed: int
    # "job", "reference" or one of CONTROL_ROLES.
    role: str
    # The last step, the split and the score in points.
    scores: list[tuple[int, str, float]]
    boundary_bytes: int
    step_cpu_seconds: float
    # Those of a job's last and averaged weights, of which it exports the better ones. They are not judged.
    candidate_scores: dict[str, list[tuple[int, str, float]]] = field(default_factory=dict)


class RecordStore:
    """Thread-safe. It continues from the files that an earlier process left in `directory`."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._runs_path, self._cells_path = directory / "runs.jsonl", directory / "chaotic_cells.json"
        self._lock = threading.Lock()
        self._runs_path.touch()
        records = [RunRecord(**json.loads(line)) for line in self._runs_path.read_text().splitlines()]
        self.records = {(record.cell, record.seed, record.role): record for record in records}
        # By cell. Only classified cells have an entry.
        self.chaotic_groups: dict[str, list[str]] = (
            json.loads(self._cells_path.read_text()) if self._cells_path.exists() else {}
        )

    def add_record(self, record: RunRecord) -> None:
        with self._lock, self._runs_path.open("a") as file:
            self.records[record.cell, record.seed, record.role] = record
            file.write(json.dumps(asdict(record)) + "\n")

    def set_chaotic_groups(self, cell: str, groups: list[str]) -> None:
        self.chaotic_groups[cell] = groups
        self._cells_path.write_text(json.dumps(self.chaotic_groups))

    def compute_gaps(self, cell: str, seed: int, roles: tuple[str, ...]) -> list[Gaps]:
        """Of those `roles` that have finished, if their reference has too."""
        if (reference := self.records.get((cell, seed, "reference"))) is None:
            return []
        expected = {(step, split): score for step, split, score in reference.scores}
        runs = (self.records[cell, seed, role] for role in roles if (cell, seed, role) in self.records)
        return [
            {
                (step, split): score - expected[step, split]
                for step, split, score in run.scores
                if (step, split) in expected
            }
            for run in runs
        ]

    def list_seeds(self, cell: str) -> list[int]:
        return sorted({seed for name, seed, _ in self.records if name == cell})

    def collect_cell(self, cell: str, expected_seed_count: int) -> CellGaps:
        seeds = [
            SeedGaps(seed, gaps, self.compute_gaps(cell, seed, CONTROL_ROLES))
            for seed in self.list_seeds(cell)
            for gaps in self.compute_gaps(cell, seed, ("job",))
        ]
        return CellGaps(cell, frozenset(self.chaotic_groups.get(cell, ())), seeds, expected_seed_count)


def format_runs(runs: list[Gaps]) -> list[str]:
    """The count, the mean and worst final gap, the worst gap, and the runs that miss finally and at all."""
    if not runs:
        return ["0", "", "", ""]
    final_gaps = [gap for gaps in runs for (step, _), gap in gaps.items() if step == RESULT_STEP]
    worst_gap = min(min(list_worst_gaps(gaps).values()) for gaps in runs)
    misses = [list_misses(gaps) for gaps in runs]
    return [
        str(len(runs)),
        f"{statistics.fmean(final_gaps):+.2f}",
        f"{min(final_gaps):+.2f}, {worst_gap:+.2f}",
        f"{sum(RESULT_STEP in steps for steps in misses)}, {sum(map(bool, misses))}",
    ]


def format_row(store: RecordStore, cell: CellGaps) -> list[str]:
    seeds = store.list_seeds(cell.name)
    references = [
        store.records[key] for seed in seeds if (key := (cell.name, seed, "reference")) in store.records
    ]
    scores = [score for run in references for step, _, score in run.scores if step == RESULT_STEP]
    return [
        cell.name,
        f"{statistics.fmean(scores):.1f}" if scores else "",
        ", ".join(store.chaotic_groups.get(cell.name, ())),
        *format_runs([run.job for run in cell.seeds]),
        *format_runs([gaps for seed in seeds for gaps in store.compute_gaps(cell.name, seed, CONTROL_ROLES)]),
    ]


def format_summary(store: RecordStore, cells: list[CellGaps]) -> str:
    """The columns of the controls include those that classified the cell."""
    columns = ["Mean final gap", "Worst gap: final, any step", "Misses: final, any step"]
    header = ["Cell", "Reference", "Chaotic", "Jobs", *columns, "Controls", *columns]
    rows = [header, ["---"] * len(header), *(format_row(store, cell) for cell in cells)]
    lines = [f"| {' | '.join(row)} |" for row in rows]
    for group in STEP_GROUPS:
        job_share, control_share = measure_miss_shares(cells, group)
        lines.append(f"Chaotic {group}: {job_share:.1%} of jobs and {control_share:.1%} of controls miss.")
    return "\n".join(lines)

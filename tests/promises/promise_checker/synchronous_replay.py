"""The exact reference of a job that repeated its speculative steps, but whose digest is not comparable.

It is a replay with staleness 0, which computes each step on the partition map of that step's last pass.
"""

import itertools
import json
from pathlib import Path

from .records import Record

SYNCHRONOUS_SETTINGS = {"staleness": 0, "wire_bits": 32, "precision": "fp32"}


def has_repeated_steps(summary: Record) -> bool:
    """Whether the result of a finished job must have the weights of synchronous training."""
    return bool(
        summary["is_finished"]
        and summary["exported_model"] != "best"
        and (summary["exported_model"] == "synchronous" or summary["discarded_step_count"])
    )


def find_rollback_step(history: list[Record]) -> int | None:
    """The step before the first repeated one. None if the job had one partition at the end of its start."""
    for entry in itertools.takewhile(lambda entry: entry["exchange_mode"] == "fresh", history):
        if entry.get("guard_decision", "").startswith("returns to stale"):
            return int(entry["step"])
    return None


def list_last_pass_maps(summary: Record, history: list[Record], rollback_step: int) -> list[Record]:
    """The partition map of each step, and then that of the result."""
    new_maps = [entry.get("partition_map") for entry in history] + [history[-1].get("result_partition_map")]
    maps = list(itertools.accumulate(new_maps, lambda previous, new_map: new_map or previous))
    end_step = rollback_step + (summary["discarded_step_count"] or len(history) - rollback_step)
    maps[rollback_step:end_step] = [maps[end_step]] * (end_step - rollback_step)
    return maps


def write_synchronous_run(summary: Record, history: list[Record], rollback_step: int, path: Path) -> None:
    """Writes the input of --replay. Its digests are empty, so that the replay accepts any weights."""
    lines: list[Record] = [{"step": entry["step"], "weights_digest": ""} for entry in history]
    maps = list_last_pass_maps(summary, history, rollback_step)
    for line, previous_map, partition_map in zip(lines, [None, *maps], maps, strict=False):
        if partition_map != previous_map:
            line["partition_map"] = partition_map
    path.mkdir()
    changes = {"config": summary["config"] | SYNCHRONOUS_SETTINGS, "exported_model": "final"}
    (path / "summary.json").write_text(json.dumps(summary | changes))
    (path / "history.jsonl").write_text("\n".join(map(json.dumps, lines)))

"""Trains a configuration with several seeds, synchronously and with the default staleness.

Usage: python -m bench.models.accuracy INPUT [--seeds N] [--workers P] [job flags]

Prints the mean and standard deviation of the selection metric, for the final weights and for those with the
best validation result.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from bench.binary import BINARY


def run_halograph(*arguments: object) -> str:
    result = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise SystemExit(f"halograph {arguments[0]} exited with {result.returncode}:\n{result.stderr}")
    return result.stdout


def train_model(graph: Path, *flags: object) -> Any:
    """Returns summary.json."""
    with tempfile.TemporaryDirectory() as directory:
        run_halograph("train", graph, "--output", Path(directory) / "run", *flags)
        return json.loads((Path(directory) / "run/summary.json").read_text())


def describe_values(values: list[float]) -> str:
    return f"{statistics.mean(values):.4f} +- {statistics.pstdev(values):.4f}"


def describe_summaries(summaries: list[Any]) -> str:
    key = summaries[0]["selection_metric"]
    parts = [f"final {key} {describe_values([summary[key] for summary in summaries])}"]
    for best_key in (key, key.replace("validation_", "test_")):
        parts.append(
            f"best {best_key} {describe_values([summary['best_metrics'][best_key] for summary in summaries])}"
        )
    parts.append(f"fresh steps {statistics.mean(summary['fresh_step_count'] for summary in summaries):.0f}")
    return ", ".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("graph", type=Path, help="any input of halograph train")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--modes", nargs="+", choices=["exact", "default"], default=["exact", "default"])
    options, job_flags = parser.parse_known_args()
    for mode in options.modes:
        flags = [*job_flags, "--workers", options.workers, *(["--staleness", 0] if mode == "exact" else [])]
        summaries = [train_model(options.graph, *flags, "--seed", seed) for seed in range(options.seeds)]
        print(
            f"{options.graph.name} {' '.join(job_flags)}: {mode}: {describe_summaries(summaries)}", flush=True
        )


if __name__ == "__main__":
    main()

"""Jobs on a temporary cluster on this host."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from numpy.typing import ArrayLike

from .api import ApiClient
from .arrays import write_array
from .binary import run_command
from .dataset import convert_command_errors, make_conversion_directory, translate_input_errors
from .errors import HalographError, UsageError
from .options import ModelChoice, StrPath
from .parquet import Columns, TableSource, list_columns
from .progress import Progress, ProgressCallback
from .results import Results
from .series_tables import convert_series_tables, needs_arrow


class ProgressReporter:
    """Queries the temporary cluster of `halograph train`, which exists only for a part of the command."""

    def __init__(self, output_directory: StrPath, on_progress: ProgressCallback | None) -> None:
        self._cluster_file = Path(output_directory).absolute() / ".halograph/cluster/cluster.json"
        self._on_progress = on_progress
        self._previous: Progress | None = None
        # The file of an interrupted run names ports that may belong to another program by now.
        self._earlier_write_time = self._get_write_time()

    def report_progress(self) -> None:
        if self._on_progress and (progress := self._fetch_progress()) and progress != self._previous:
            self._previous = progress
            self._on_progress(progress)

    def _get_write_time(self) -> int | None:
        try:
            return self._cluster_file.stat().st_mtime_ns
        except OSError:
            return None

    def _fetch_progress(self) -> Progress | None:
        if self._get_write_time() == self._earlier_write_time:
            return None
        try:
            client = ApiClient(self._cluster_file, token_file=None)
            jobs = client.get_json("/v1/jobs", retry_timeout=0)["jobs"]
            if not jobs:
                return None
            path = f"/v1/jobs/{jobs[0]['job_id']}/progress"
            return Progress.parse_reply(client.get_json(path, retry_timeout=0))
        except HalographError:  # The cluster is starting or stopping. The command reports real failures.
            return None


def train_model(
    dataset: StrPath,
    output_directory: StrPath,
    *,
    on_progress: ProgressCallback | None = None,
    checkpoint: bool = False,
    overwrite: bool = False,
    quiet: bool = False,
    **options: object,
) -> Results:
    """Runs `halograph train` on a dataset, or on any input that `prepare` reads without flags.

    `on_progress` gets samples of the progress, up to five a second. KeyboardInterrupt, or an exception from
    `on_progress`, saves a checkpoint and stops all processes; the same call then resumes the run.
    """
    flags = {**options, "output": output_directory, "checkpoint": checkpoint, "overwrite": overwrite or None}
    reporter = ProgressReporter(output_directory, on_progress)
    run_command("train", [dataset], flags, quiet=quiet, poll=reporter.report_progress)
    return Results(output_directory)


def predict_nodes(
    run_directory: StrPath,
    dataset: StrPath,
    output_directory: StrPath,
    *,
    workers: int = 1,
    model: ModelChoice = "final",
    scores: bool = False,
    embeddings: bool = False,
    allow_mismatch: bool = False,
    overwrite: bool = False,
    quiet: bool = False,
    **options: object,
) -> Results:
    """Runs `halograph predict`: one exact forward pass of the model in `run_directory` over `dataset`.

    `options` are the command's other flags, such as `directed` for input files.
    """
    flags = {
        **options,
        "output": output_directory,
        "workers": workers,
        "model": model,
        "scores": scores,
        "embeddings": embeddings,
        "allow_mismatch": allow_mismatch,
        "overwrite": overwrite,
    }
    run_command("predict", [run_directory, dataset], flags, quiet=quiet)
    return Results(output_directory)


def predict_series(
    run_directory: StrPath,
    dataset: StrPath,
    output_directory: StrPath,
    *,
    times: Any = "last",
    **options: Any,
) -> Results:
    """Runs `halograph predict --times`, with the `options` of `predict_nodes`.

    `times` are where the forecasts begin: "last", the name of a split, or one or more times. With input files
    as `dataset`, `series` may be in Parquet or a DataFrame.
    """
    if hasattr(times, "dtype") and times.dtype.kind == "M":
        times = [str(time) for time in (times if getattr(times, "ndim", 0) else [times])]
    with convert_series_tables(options, output_directory) as flags, convert_command_errors():
        return predict_nodes(run_directory, dataset, output_directory, times=times, **flags)


def predict_pairs(
    run_directory: StrPath,
    dataset: StrPath,
    output_directory: StrPath,
    *,
    pairs: TableSource | None = None,
    edge_label_index: ArrayLike | None = None,
    pair_columns: Sequence[str] = (),
    pair_feature_columns: Columns = (),
    edge_label_columns: Columns = (),
    **options: Any,
) -> Results:
    """Runs `halograph predict --pairs`, with the `options` of `predict_nodes`.

    `pairs` is a text or Parquet table or a DataFrame, with node IDs. `edge_label_index` has rows instead, in
    the shape [2, K]. Without either, the pairs are those of `dataset`.
    """

    def run_prediction(**flags: Any) -> Results:
        with convert_command_errors():
            return predict_nodes(run_directory, dataset, output_directory, **flags, **options)

    if hasattr(pairs, "__dlpack__") or (pairs is not None and edge_label_index is not None):
        raise UsageError("pass either a table of node IDs as pairs, or an array of rows as edge_label_index")
    with make_conversion_directory(output_directory) as directory:
        if edge_label_index is not None:
            pairs = directory / "edge_label_index.npy"
            write_array(pairs, edge_label_index)
        if pairs is None or not needs_arrow(pairs):
            return run_prediction(
                pairs=pairs,
                pair_columns=pair_columns,
                pair_feature_columns=pair_feature_columns,
                edge_label_columns=edge_label_columns,
            )

        from .pair_tables import PairTargets, write_pair_table
        from .parquet_table import translate_locations
        from .table_parts import find_column_types, open_parts

        path = directory / "pairs.columns"
        parts = open_parts(pairs, "pairs", not options.get("skip_part_checks"))
        targets = PairTargets(
            list_columns(edge_label_columns),
            options.pop("edge_split_column", None),
            options.pop("sample_weight_column", None),
            default_roles=(),
            ignored_names=find_column_types(parts),
        )
        table, flags = write_pair_table(
            parts, path, pair_columns, list_columns(pair_feature_columns), targets
        )
        if not pair_columns:
            # The dataset's edges may have had `destination` as their source, which only the binary knows.
            del flags["pair_columns"]
        with translate_input_errors(lambda message: translate_locations(message, {path: table})):
            return run_prediction(**flags)

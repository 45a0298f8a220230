"""Jobs on a temporary cluster on this host."""

from pathlib import Path

from .api import ApiClient
from .binary import run_command
from .errors import HalographError
from .options import ModelChoice, StrPath
from .progress import Progress, ProgressCallback
from .results import Results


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

"""Jobs on a running cluster."""

import datetime
import itertools
import json
import math
import os
import tempfile
import time
import urllib.parse
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from .api import ApiClient
from .binary import run_command
from .errors import (
    ApiError,
    ClusterUnavailableError,
    JobCancelledError,
    JobFailedError,
    UsageError,
    WaitTimeoutError,
)
from .options import ModelChoice, StrPath, format_toml_settings
from .progress import Priority, Progress, ProgressCallback
from .results import Results

# The coordinator answers early when the job ends.
WATCH_INTERVAL_SECONDS = 0.5
RETRY_SECONDS = 60.0
# Long enough for every coordinator's machine to reboot.
WATCH_RETRY_SECONDS = 900.0
HISTORY_PAGE_SIZE = 10_000


class Cluster:
    """A client of the cluster that `cluster_file` describes.

    The files default to HALOGRAPH_CLUSTER, and to HALOGRAPH_TOKEN_FILE or the cluster file's `token_file`.
    `retry_timeout` is in seconds; it defaults to 60, and to 900 while a job is watched.
    """

    def __init__(
        self,
        cluster_file: StrPath | None = None,
        *,
        token_file: StrPath | None = None,
        retry_timeout: float | None = None,
    ) -> None:
        cluster_file = cluster_file or os.environ.get("HALOGRAPH_CLUSTER")
        token_file = token_file or os.environ.get("HALOGRAPH_TOKEN_FILE")
        if not cluster_file:
            raise UsageError("no cluster is named; pass cluster_file or set HALOGRAPH_CLUSTER")
        self.cluster_file = Path(cluster_file).absolute()
        self._token_file = Path(token_file).absolute() if token_file else None
        self._retry_timeout = retry_timeout
        self._api = ApiClient(self.cluster_file, self._token_file)

    def submit_job(self, dataset: StrPath, **options: object) -> "Job":
        """Queues a job on `dataset`, a path or URL that every worker can read."""
        if options.get("sweep") is not None:
            raise UsageError("submit_job returns one job; pass sweep to submit_sweep")
        return Job(self, self._run_command("submit", dataset, options).strip())

    def submit_sweep(
        self, dataset: StrPath, sweep: StrPath | Mapping[str, object], **options: object
    ) -> "Sweep":
        """Queues one job per combination of the lists in `sweep`, a TOML file or a mapping of settings."""
        with tempfile.TemporaryDirectory() as directory:
            if isinstance(sweep, Mapping):
                text = format_toml_settings(sweep)
                sweep = Path(directory, "sweep.toml")
                sweep.write_text(text, encoding="utf-8")
            return Sweep(
                self, self._run_command("submit", dataset, {**options, "sweep": Path(sweep)}).strip()
            )

    def get_sweep(self, sweep_id: str) -> "Sweep":
        """Returns an earlier sweep. Raises ApiError if there is none with this ID."""
        sweep = Sweep(self, sweep_id)
        if not any(job.details["sweep_id"] == sweep_id for job in sweep.list_jobs()):
            raise ApiError(f"sweep {sweep_id!r} does not exist", 404)
        return sweep

    def get_job(self, job_id: str) -> "Job":
        """Returns an earlier job. Raises ApiError if there is none with this ID."""
        job = Job(self, job_id)
        job.get_status()
        return job

    def list_jobs(self, *, limit: int | None = None, owner: str = "", state: str = "") -> list[Progress]:
        """Returns the latest `limit` matching jobs, oldest first. `state` may also be "unfinished"."""
        query = {"owner": owner, "state": state, **({} if limit is None else {"limit": limit})}
        reply = self._get_json(f"/v1/jobs?{urllib.parse.urlencode(query)}")
        return [Progress.parse_reply(job) for job in reply["jobs"]]

    def list_workers(self) -> list[dict[str, Any]]:
        return list(self._get_json("/v1/workers")["workers"])

    def _get_json(
        self, path: str, default_retry_timeout: float = RETRY_SECONDS, time_left: float = math.inf
    ) -> Any:
        retry_timeout = default_retry_timeout if self._retry_timeout is None else self._retry_timeout
        return self._api.get_json(path, min(retry_timeout, time_left))

    def _run_command(self, command: str, argument: StrPath, options: Mapping[str, object]) -> str:
        connection = {
            "cluster": self.cluster_file,
            "token_file": self._token_file,
            "retry_timeout": self._retry_timeout,
        }
        return run_command(command, [argument], {**connection, **options})


class Job:
    """A job on a cluster. It continues when the interpreter is interrupted or exits."""

    def __init__(self, cluster: Cluster, job_id: str) -> None:
        self.job_id = job_id
        self._cluster = cluster
        self._path = "/v1/jobs/" + urllib.parse.quote(job_id, safe="")

    def __repr__(self) -> str:
        return f"Job({self.job_id!r})"

    def get_status(self) -> Progress:
        return Progress.parse_reply(self._cluster._get_json(f"{self._path}/progress"))

    def get_profile(self) -> dict[str, Any]:
        """Returns where the job's time went, as `halograph profile --json` prints it."""
        return dict(self._cluster._get_json(f"{self._path}/profile"))

    def get_history(self, from_step: int = 0) -> list[dict[str, Any]]:
        """Returns a sample of at most 1,000 steps. read_history has all saved ones."""
        return list(self._cluster._get_json(f"{self._path}/history?from_step={from_step:d}")["history"])

    def read_history(self, from_step: int = 1) -> list[dict[str, Any]]:
        """Returns one record per saved step, as in history.jsonl."""
        return [record for page in self.read_history_pages(from_step) for record in page]

    def read_history_pages(
        self, from_step: int = 1, *, page_size: int = HISTORY_PAGE_SIZE, follow: bool = False
    ) -> Iterator[list[dict[str, Any]]]:
        """Yields the records of the saved steps. With `follow`, it continues until the job has ended."""
        is_last_page = False
        wait_seconds = 0.0
        while not is_last_page:
            # The state is read first, so that the last page includes the final checkpoint.
            path = f"{self._path}/progress?wait_seconds={wait_seconds}"
            may_grow = (
                follow
                and not Progress.parse_reply(self._cluster._get_json(path, WATCH_RETRY_SECONDS)).has_ended
            )
            path = f"{self._path}/steps?from_step={from_step:d}&limit={page_size:d}"
            reply = self._cluster._get_json(path, WATCH_RETRY_SECONDS if follow else RETRY_SECONDS)
            if reply["steps"]:
                yield reply["steps"]
            from_step = reply["next_step"]
            wait_seconds = 0 if reply["has_more"] else WATCH_INTERVAL_SECONDS
            is_last_page = not reply["has_more"] and not may_grow

    def write_tensorboard(self, log_directory: StrPath, *, follow: bool = False) -> None:
        """Writes the steps of read_history_pages as TensorBoard events. Needs the extra `tensorboard`."""
        from .tensorboard_events import write_events

        write_events(itertools.chain.from_iterable(self.read_history_pages(follow=follow)), log_directory)

    def get_events(self) -> list[dict[str, Any]]:
        """Returns the latest starts, checkpoints, recoveries and errors."""
        return list(self._cluster._get_json(f"{self._path}/logs")["events"])

    def watch_progress(self, timeout: float | None = None) -> Iterator[Progress]:
        """Yields the progress whenever it has changed, through the state in which the job ends."""
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        previous: Progress | None = None
        while True:
            path = f"{self._path}/progress?wait_seconds={WATCH_INTERVAL_SECONDS if previous else 0}"
            try:
                reply = self._cluster._get_json(path, WATCH_RETRY_SECONDS, deadline - time.monotonic())
            except ClusterUnavailableError as error:
                if time.monotonic() < deadline:
                    raise
                raise WaitTimeoutError(
                    f"the state of job {self.job_id} is unknown after {timeout} s: {error}"
                ) from error
            progress = Progress.parse_reply(reply)
            if progress != previous:
                yield progress
            if progress.has_ended:
                return
            if time.monotonic() >= deadline:
                raise WaitTimeoutError(f"job {self.job_id} is still {progress.state} after {timeout} s")
            previous = progress

    def wait_for_success(
        self, timeout: float | None = None, on_progress: ProgressCallback | None = None
    ) -> Progress:
        """Returns the final progress, or raises JobFailedError, JobCancelledError or WaitTimeoutError."""
        for progress in self.watch_progress(timeout):
            if on_progress:
                on_progress(progress)
        if progress.state == "failed":
            raise JobFailedError(f"job {self.job_id} failed: {progress.reason}")
        if progress.state == "cancelled":
            raise JobCancelledError(f"job {self.job_id} was cancelled")
        return progress

    def save_checkpoint(self) -> None:
        """Returns once a checkpoint of the current step or a later one is on two machines."""
        self._cluster._run_command("checkpoint", self.job_id, {})

    def update_job(
        self,
        *,
        priority: Priority | None = None,
        workers: int | None = None,
        time_limit: float | str | datetime.timedelta | None = None,
    ) -> None:
        """Changes a queued or running job. A number for `time_limit` is in seconds; 0 removes the limit."""
        options = {"priority": priority, "workers": workers, "time_limit": time_limit}
        self._cluster._run_command("update", self.job_id, options)

    def cancel_job(self, *, save: bool = True) -> None:
        """Saves a checkpoint and stops the job. Without `save`, the steps after the saved one are lost."""
        self._cluster._run_command("cancel", self.job_id, {"no_save": not save})

    def resume_job(self, **options: object) -> None:
        """Continues a cancelled or failed job, or extends a finished one to `steps` in all.

        `options` are the flags of `halograph resume`, such as `steps`, `workers` and `learning_rate`.
        """
        self._cluster._run_command("resume", self.job_id, options)

    def delete_job(self) -> None:
        """Deletes a job that has ended, with its checkpoints and results."""
        self._cluster._run_command("delete", self.job_id, {})

    def export_results(
        self,
        output_directory: StrPath,
        *,
        model: ModelChoice = "final",
        scores: bool = False,
        embeddings: bool = False,
        checkpoint: bool = False,
        dataset: StrPath | None = None,
        overwrite: bool = False,
    ) -> Results:
        """Downloads the results; of an unfinished job, the latest saved weights. See `halograph export`."""
        options = {
            "output": output_directory,
            "model": model,
            "scores": scores,
            "embeddings": embeddings,
            "checkpoint": checkpoint,
            "dataset": dataset,
            "overwrite": overwrite,
        }
        self._cluster._run_command("export", self.job_id, options)
        return Results(output_directory)


class Sweep:
    """The jobs of one call of Cluster.submit_sweep."""

    def __init__(self, cluster: Cluster, sweep_id: str) -> None:
        self.sweep_id = sweep_id
        self._cluster = cluster

    def __repr__(self) -> str:
        return f"Sweep({self.sweep_id!r})"

    def list_jobs(self, *, sort: str | None = None) -> list[Progress]:
        """`sort="best_metric"` puts the best job first. `details["settings"]` has the differing settings."""
        reply = json.loads(self._cluster._run_command("list", self.sweep_id, {"json": True, "sort": sort}))
        return [Progress.parse_reply(job) for job in reply["jobs"]]

    def wait_for_success(self, timeout: float | None = None) -> None:
        """Waits for all jobs to end. Raises JobFailedError, JobCancelledError or WaitTimeoutError."""
        self._cluster._run_command("wait", self.sweep_id, {"timeout": timeout, "quiet": True})

    def cancel_jobs(self, *, save: bool = True) -> None:
        """Cancels the unfinished jobs, as Job.cancel_job does."""
        self._cluster._run_command("cancel", self.sweep_id, {"no_save": not save})

    def delete_jobs(self) -> None:
        """Deletes all jobs, which must have ended."""
        self._cluster._run_command("delete", self.sweep_id, {})

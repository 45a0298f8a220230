"""Jobs that run until they are cancelled, so that a test's faults never race with the job's end."""

from functools import partial
from pathlib import Path
from typing import Any

from .cluster import LocalCluster
from .run_directory import RunDirectory


class EndlessJob:
    """`flags` are further job flags. The job is corrected, as a large one is, unless they imply another
    exchange. So early faults meet its caches.
    """

    def __init__(self, cluster: LocalCluster, dataset: Path, workers: int, *flags: object) -> None:
        self.cluster = cluster
        self._submit_job = partial(
            cluster.submit_job,
            dataset,
            workers,
            "--steps",
            1_000_000,
            "--threads",
            1,
            "--synchronous-steps",
            0,
            *flags,
        )
        self.job_id = self._submit_job()

    def wait_for_fields(self, **expected: object) -> Any:
        """Returns the first progress that has all the `expected` values."""
        return self.cluster.wait_for_progress(
            self.job_id, lambda progress: expected.items() <= progress.items()
        )

    def advance_steps(self, step_count: int) -> Any:
        target_step = self.wait_for_fields(state="running")["step"] + step_count
        return self.cluster.wait_for_progress(self.job_id, lambda progress: progress["step"] >= target_step)

    def save_checkpoint(self) -> Any:
        self.wait_for_fields(state="running")
        reply = self.cluster.send_request("POST", f"/v1/jobs/{self.job_id}/checkpoint").parse_json()
        return self.cluster.wait_for_saved_step(self.job_id, reply["requested_step"])

    def get_workers(self) -> list[str]:
        return [partition["worker"] for partition in self.wait_for_fields(state="running")["partitions"]]

    def get_events(self) -> list[str]:
        return [event["message"] for event in self.cluster.get_json(f"/v1/jobs/{self.job_id}/logs")["events"]]

    def stop_and_export(self, output_directory: Path) -> RunDirectory:
        """Also asserts that the history has each step once."""
        self.save_checkpoint()
        self.cluster.run_command("cancel", self.job_id)
        run = self.cluster.export_job(self.job_id, output_directory)
        steps = [record["step"] for record in run.read_history()]
        assert steps == list(range(1, len(steps) + 1))
        return run

    def assert_matches_undisturbed_run(self, directory: Path) -> RunDirectory:
        """Stops the job, repeats it on the same cluster and compares the weights after every step."""
        run = self.stop_and_export(directory / "disturbed")
        digests = [record["weights_digest"] for record in run.read_history()]
        self.job_id = self._submit_job("--rebalance", "off")
        self.advance_steps(len(digests))
        expected = [
            record["weights_digest"]
            for record in self.stop_and_export(directory / "undisturbed").read_history()
        ]
        assert digests == expected[: len(digests)]
        assert run.read_summary()["digest_comparable"]
        return run

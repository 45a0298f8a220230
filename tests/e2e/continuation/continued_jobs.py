"""Runs and continues small jobs, and checks their exports."""

import itertools

import numpy as np
import pytest
from e2e_support import wait_until

MODEL = ("--hidden", 16, "--rebalance", "off", "--evaluation-interval", 5, "--synchronous-steps", 8)
WHITENED = ("--optimizer", "whitened", "--early-stopping-evaluations", 1_000_000)


def compute_scores(run, graph):
    """GraphSAGE in NumPy and double precision."""
    weights = pytest.importorskip("safetensors.numpy").load_file(run.path / "model.safetensors")
    sources, destinations = graph.edge_index
    rows = graph.features.astype(np.float64)
    for layer in range(3):
        sums = np.zeros_like(rows)
        np.add.at(sums, destinations, rows[sources])
        scores = sums / np.bincount(destinations)[:, None] @ weights[f"convs.{layer}.lin_l.weight"].T
        scores += rows @ weights[f"convs.{layer}.lin_r.weight"].T + weights[f"convs.{layer}.lin_l.bias"]
        rows = np.maximum(scores, 0)
    return scores


def assert_describes_its_weights(run, graph):
    summary, scores = run.read_summary(), compute_scores(run, graph)
    if summary["is_finished"] or (run.path / "predictions.npy").exists():
        predicted_scores = scores[np.arange(len(scores)), run.read_array()]
        np.testing.assert_allclose(predicted_scores, scores.max(axis=1), atol=1e-3)
    if summary["is_finished"] or summary["validation_accuracy"] is not None:
        losses = np.logaddexp.reduce(scores, axis=1) - scores[np.arange(len(scores)), graph.labels]
        splits = {"train": graph.train_index, "validation": graph.valid_index, "test": graph.test_index}
        for split, nodes in splits.items():
            assert summary[f"{split}_loss"] == pytest.approx(losses[nodes].mean(), rel=1e-4)
            assert summary[f"{split}_accuracy"] == pytest.approx(
                (run.read_array() == graph.labels)[nodes].mean()
            )


def describe_result(run):
    keys = ("steps", "stopped_early", "best_step", "best_metrics", "weights_digest")
    history = [(record["weights_digest"], record.get("validation_loss")) for record in run.read_history()]
    return {key: run.read_summary()[key] for key in keys} | {"history": history}


class Jobs:
    def __init__(self, cluster, dataset, directory):
        self.cluster, self.dataset = cluster, dataset
        self._directories = (directory / f"run-{index}" for index in itertools.count())

    def export_job(self, job_id, *flags):
        return self.cluster.export_job(job_id, next(self._directories), "--checkpoint", *flags)

    def finish_job(self, job_id):
        self.cluster.run_command("wait", job_id)
        return self.export_job(job_id)

    def run_job(self, *flags, workers=2, threads=1):
        return self.finish_job(
            self.cluster.submit_job(self.dataset, workers, *MODEL, "--threads", threads, *flags)
        )

    def export_queued_job(self, *flags):
        """The cluster lacks the workers, so the job never starts."""
        job_id = self.cluster.submit_job(self.dataset, 5, *flags)
        # The upload is saved only after the reply.
        wait_until(
            lambda: self.cluster.send_request("GET", f"/v1/jobs/{job_id}/checkpoint").status == 200,
            "the saved upload",
        )
        run = self.export_job(job_id)
        self.cluster.run_command("cancel", job_id)
        return run

    def resume_job(self, run, *flags):
        self.cluster.run_command("resume", get_job_id(run), *flags)
        return self.finish_job(get_job_id(run))

    def extend_and_cancel(self, run, *flags):
        """The job may stop early before the cancellation."""
        self.cluster.run_command("resume", get_job_id(run), "--steps", 1_000_000)
        step = run.read_summary()["steps"]
        self.cluster.wait_for_progress(
            get_job_id(run), lambda progress: progress["step"] > step or progress["state"] == "succeeded"
        )
        self.cluster.run_command("cancel", get_job_id(run), *flags, exit_status=None)
        return self.export_job(get_job_id(run))


def get_job_id(run):
    return run.read_summary()["job_id"]

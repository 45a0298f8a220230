"""A job whose result depends on rounding more than on its synchronous run's worker count."""

import json
import statistics

import numpy as np
import pytest
from e2e_support import run_halograph

NODE_COUNT = 6000
MODEL = ("--model", "gcn", "--input-projection", "--linear-head", "on", "--hidden", 32, "--layers", 5)
JOB = (*MODEL, "--dropout", 0.3, "--workers", 4, "--threads", 1, "--rebalance", "off")


def prepare_tree(directory):
    """A randomly partitioned tree with uncentered features, whose classes depend on their 2-hop mean."""
    random = np.random.default_rng(0)
    children = np.arange(1, NODE_COUNT)
    parents = (children * random.random(len(children))).astype(int)
    sources, destinations = np.r_[parents, children], np.r_[children, parents]
    means = features = random.normal(size=(NODE_COUNT, 4))
    for _ in range(2):
        sums = np.stack([np.bincount(destinations, column[sources]) for column in means.T], axis=1)
        means = sums / np.bincount(destinations)[:, None]
    split = random.random(NODE_COUNT)
    np.savez(
        directory / "graph.npz",
        edge_index=np.stack([sources, destinations]),
        features=features + 5,
        labels=(means @ random.normal(size=(4, 6))).argmax(axis=1),
        train_mask=split < 0.1,
        valid_mask=split > 0.5,
    )
    np.save(directory / "assignment.npy", random.integers(0, 4, NODE_COUNT))
    flags = ("--assignment", directory / "assignment.npy", "--output", directory / "dataset")
    run_halograph("prepare", directory / "graph.npz", *flags)
    return directory / "dataset"


def train_job(dataset, output_directory, *flags):
    run_halograph("train", dataset, *JOB, *flags, "--output", output_directory)
    return json.loads((output_directory / "summary.json").read_text())


@pytest.mark.parametrize(
    "formats", [("--precision", "mixed"), ("--exchange", "background", "--wire-bits", 4)]
)
def test_deep_model_on_uncentered_features_is_within_the_limit_with_the_lowest_formats(tmp_path, formats):
    """Rounding alone moves one seed's accuracy by about a point, so the limit applies to the mean."""
    dataset = prepare_tree(tmp_path)
    gaps = []
    for seed in (1, 2, 3, 7):
        flags = ("--seed", seed, "--synchronous-steps", 128, *formats)
        summary = train_job(dataset, tmp_path / f"job-{seed}", *flags)
        expected = train_job(dataset, tmp_path / f"reference-{seed}", "--seed", seed, "--staleness", 0)
        assert summary["fresh_step_count"] < summary["steps"]
        gaps.append(summary["validation_accuracy"] - expected["validation_accuracy"])

    assert statistics.mean(gaps) > -0.01

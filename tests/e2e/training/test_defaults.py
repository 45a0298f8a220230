"""A job's size decides its exchange and its precision, unless its settings do."""

import json

import numpy as np
import pytest
from e2e_support import Graph, make_community_graph, prepare_graph, run_halograph, train_graph

MIN_NODE_COUNT = 1_000_000
MIN_TRAINING_ROW_COUNT = 100_000


def get_modes(run):
    config = run.read_summary()["config"]
    return config["exchange"], config["precision"]


def list_digests(run):
    return [record["weights_digest"] for record in run.read_history()]


@pytest.mark.parametrize("precision", ["auto", "int16"])
def test_a_small_job_has_the_bits_of_its_reference(precision, small_dataset, tmp_path):
    flags = ("--dropout", 0.1, "--steps", 12, "--rebalance", "off")
    run = train_graph(small_dataset, tmp_path / "default", 2, *flags, "--precision", precision)
    reference = train_graph(small_dataset, tmp_path / "reference", 2, *flags, "--staleness", 0)

    assert get_modes(run) == ("exact", "fp32")
    assert list_digests(run) == list_digests(reference)
    assert (run.read_summary()["fresh_step_count"], run.read_summary()["max_staleness"]) == (12, 0)


def test_a_large_job_is_approximate_from_its_first_step_as_planned(tmp_path):
    random = np.random.default_rng(0)
    nodes = np.arange(MIN_NODE_COUNT)
    features = random.standard_normal((len(nodes), 2), dtype=np.float32)
    sources = (nodes + random.integers(1, 100, len(nodes))) % len(nodes)
    labels = features[sources].argmax(axis=1)
    graph = Graph(np.stack([sources, nodes]), features, labels, nodes[::10], nodes[1::1000])
    assert len(graph.train_index) == MIN_TRAINING_ROW_COUNT
    dataset = prepare_graph(graph, tmp_path)
    flags = ("--hidden", 16, "--threads", 1)

    run = train_graph(dataset, tmp_path / "run", 2, *flags, "--steps", 3)
    plan = json.loads(
        run_halograph("plan", dataset, "--workers", 2, *flags, "--skip-timing", "--json").stdout
    )

    assert get_modes(run) == (plan["exchange"], plan["precision"]) == ("corrected", "mixed")
    assert [record["exchange_mode"] for record in run.read_history()] == ["stale"] * 3
    assert run.read_summary()["block_count"] == plan["block_count"] > 2
    fixed_run = train_graph(dataset, tmp_path / "fixed", 2, *flags, "--steps", 3, "--rebalance", "off")
    assert list_digests(fixed_run) == list_digests(run)


@pytest.mark.parametrize(
    ("node_count", "training_share", "expected_modes"),
    [
        (MIN_NODE_COUNT, 0.1, ("corrected", "mixed")),
        (MIN_NODE_COUNT - 1, 0.5, ("exact", "fp32")),
        (10 * MIN_NODE_COUNT, 0.009, ("exact", "fp32")),
    ],
)
def test_plan_predicts_the_modes_from_sizes(node_count, training_share, expected_modes):
    sizes = ("--nodes", node_count, "--edges", 10**7, "--training-share", training_share)
    plan = json.loads(run_halograph("plan", *sizes, "--workers", 8, "--skip-timing", "--json").stdout)

    assert (plan["exchange"], plan["precision"]) == expected_modes


def test_plan_prints_the_blocks_and_the_precision_that_the_model_has():
    command = ("plan", "--nodes", 10**7, "--edges", 10**8, "--workers", 8, "--skip-timing", "--blocks", 24)

    text = run_halograph(*command, "--precision", "int16").stdout
    assert "on 8 workers, in 24 blocks" in text
    assert "precision=int16, exchange=corrected" in text
    assert "precision=fp32" in run_halograph(*command, "--precision", "int16", "--model", "gat").stdout


def test_synchronous_steps_make_a_small_job_corrected_after_them(small_dataset, tmp_path):
    flags = ("--steps", 9, "--rebalance", "off")
    run = train_graph(small_dataset, tmp_path / "run", 2, *flags, "--synchronous-steps", 5)
    reference = train_graph(small_dataset, tmp_path / "reference", 2, *flags, "--staleness", 0)

    assert get_modes(run) == ("corrected", "fp32")
    assert [record["exchange_mode"] for record in run.read_history()] == ["fresh"] * 5 + ["stale"] * 4
    assert list(map(str.__eq__, list_digests(run), list_digests(reference))) == [True] * 5 + [False] * 4


@pytest.mark.parametrize("precision", ["bf16", "int16"])
def test_released_settings_without_an_effect_get_a_note_and_can_be_repeated(
    precision, small_dataset, tmp_path
):
    flags = ("--precision", precision, "--wire-bits", 4, "--workers", 2, "--checkpoint")
    first_command = ("train", small_dataset, *flags, "--steps", 2, "--output", tmp_path / "first")

    notes = run_halograph(*first_command).stderr
    assert "wire_bits=4 has no effect" in notes
    assert ("--precision int16 has no effect" in notes) == (precision == "int16")
    run_halograph(*first_command)
    run = train_graph(
        small_dataset, tmp_path / "resumed", 2, *flags[:4], "--resume-from", tmp_path / "first", "--steps", 4
    )

    assert get_modes(run) == ("exact", "fp32")


def test_contradictory_settings_are_refused_by_the_command_and_the_api(shared_cluster, small_dataset):
    flags = ("--workers", 2, "--exchange", "exact", "--wire-bits", 4)
    body = {"dataset": str(small_dataset), "workers": 2, "config": {"exchange": "exact", "wire_bits": 4}}
    expected_message = "wire_bits is 4, which is a setting of exchange background"

    assert expected_message in run_halograph("plan", small_dataset, *flags, exit_status=1).stderr
    reply = shared_cluster.send_request("POST", "/v1/jobs", body=body)
    assert reply.status == 400
    assert expected_message in str(reply.parse_json())


def test_a_default_job_refuses_to_resume_with_other_modes(small_dataset, tmp_path):
    first_run = train_graph(small_dataset, tmp_path / "first", 2, "--steps", 2, "--checkpoint")
    flags = ("--resume-from", first_run.path, "--steps", 4, "--precision", "mixed", "--exchange", "corrected")

    result = run_halograph("train", small_dataset, "--output", tmp_path / "resumed", *flags, exit_status=None)

    assert result.returncode != 0
    assert 'precision is "fp32", not "mixed"' in result.stderr
    assert 'exchange is "exact", not "corrected"' in result.stderr


def test_only_a_job_whose_validation_score_swings_gets_a_warning(tmp_path):
    dataset = prepare_graph(make_community_graph(node_count=3000), tmp_path)
    flags = ("--workers", 1, "--model", "gcn", "--hidden", 16, "--evaluation-interval", 1)

    def train_job(name, *other_flags):
        result = run_halograph("train", dataset, *flags, *other_flags, "--output", tmp_path / name)
        return result.stderr, json.loads((tmp_path / name / "summary.json").read_text())["score_swing"]

    notices, swing = train_job("unstable", "--steps", 16, "--learning-rate", 1)
    assert swing > 0.01
    assert f"fell by {100 * swing:.1f} points" in notices
    assert "--learning-rate-schedule cosine" in notices
    notices, swing = train_job("stable", "--steps", 60, "--learning-rate-schedule", "cosine")
    assert (swing, "fell by" in notices) == (0, False)

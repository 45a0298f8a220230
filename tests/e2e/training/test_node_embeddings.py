"""Trained columns per node, against a parameter in PyTorch, and on their way through files and faults."""

import shutil
from pathlib import Path

import halograph
import numpy as np
import pytest
from e2e_support import EndlessJob, RunDirectory, make_community_graph, prepare_graph, run_halograph
from e2e_support.series import Windows, make_sensor_graph

torch = pytest.importorskip("torch")
geometric = pytest.importorskip("torch_geometric")
functional = torch.nn.functional

WIDTH = 5
GRAPH = make_community_graph(300)
FLAGS = ("--node-embeddings", WIDTH, "--hidden=8", "--layers=2")


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return prepare_graph(GRAPH, tmp_path_factory.mktemp("graph"))


@pytest.fixture
def finish_job(shared_cluster, tmp_path):
    def finish(name, dataset, worker_count, *flags, export_flags=()):
        job_id = shared_cluster.submit_job(dataset, worker_count, *flags)
        return shared_cluster.finish_job(job_id, tmp_path / name, *export_flags)

    return finish


def compute_scores(run, weights="final"):
    results = halograph.Results(run.path)
    rows = np.concatenate([GRAPH.features, results.read_node_embeddings(weights)], axis=1)
    return results.load_model(weights)(torch.tensor(rows), torch.tensor(GRAPH.edge_index)).detach().numpy()


def train_in_pytorch(parameters, compute_loss, optimizer_type=torch.optim.Adam, max_norm=1e30, **options):
    optimizer, losses = optimizer_type(parameters, 0.01, **options), []
    for step in range(8):
        optimizer.zero_grad()
        loss = compute_loss(step)
        loss.backward()
        torch.nn.utils.clip_grad_norm_(parameters, max_norm)
        optimizer.step()
        losses.append(loss.item())
    return losses


@pytest.mark.parametrize(
    ("flags", "options"),
    [
        (
            ("--model=sage", "--max-gradient-norm=0.1", "--weight-decay=0.001"),
            {"max_norm": 0.1, "weight_decay": 0.001},
        ),
        (
            ("--model=gat", "--optimizer=adamw", "--weight-decay=0.5", "--blocks=7"),
            {"optimizer_type": torch.optim.AdamW, "weight_decay": 0.5},
        ),
    ],
)
def test_built_in_model_has_the_losses_and_embeddings_of_pytorch(flags, options, dataset, finish_job):
    start = halograph.Results(finish_job("start", dataset, 1, *FLAGS, flags[0], "--steps=0").path)
    run = finish_job("run", dataset, 3, *FLAGS, *flags, "--steps=8", "--learning-rate=0.01")

    module, embeddings = start.load_model(), torch.tensor(start.read_node_embeddings(), requires_grad=True)
    assert embeddings.std().item() == pytest.approx(0.1, rel=0.05)

    def compute_loss(_):
        scores = module(
            torch.cat([torch.tensor(GRAPH.features), embeddings], 1), torch.tensor(GRAPH.edge_index)
        )
        return functional.cross_entropy(
            scores[GRAPH.train_index], torch.tensor(GRAPH.labels[GRAPH.train_index])
        )

    losses = train_in_pytorch([*module.parameters(), embeddings], compute_loss, **options)
    assert run.read_losses() == pytest.approx(losses, rel=1e-5)
    np.testing.assert_allclose(run.read_array("node_embeddings"), embeddings.detach(), atol=2e-4)


class ForecastNetwork(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.projection, self.head = torch.nn.Linear(4 + WIDTH, 8), torch.nn.Linear(8, 2)
        self.layer = geometric.nn.SAGEConv(8, 8)

    def forward(self, series, edge_index, node_embeddings):
        hidden = self.projection(torch.cat([series.flatten(1), node_embeddings], dim=1)).tanh()
        return self.head(self.layer(hidden, edge_index).tanh()) * node_embeddings.detach()[:, :2].exp()


def test_captured_forecast_has_the_losses_and_embeddings_of_pytorch(finish_job, tmp_path):
    """Few nodes have a sensor, so the passes skip rows, but not the sensors' neighbors."""
    graph = make_sensor_graph(sensor_count=6, missing_share=0.2)
    windows, edges, dataset = (
        Windows(graph, 4, 2),
        torch.tensor(graph.edge_index),
        graph.prepare_dataset(tmp_path),
    )
    torch.manual_seed(0)
    module = ForecastNetwork()
    example = geometric.data.Data(
        edge_index=edges,
        series=torch.randn(graph.node_count, 4, 1),
        node_embeddings=torch.zeros(graph.node_count, WIDTH),
    )
    flags = ("--model", halograph.export_model(module, example, tmp_path / "model"), "--batch-size=3")

    start = finish_job("start", dataset, 1, *flags, "--steps=0")
    run = finish_job("run", dataset, 3, *flags, "--steps=8", "--learning-rate=0.01")

    embeddings = torch.tensor(start.read_array("node_embeddings"), requires_grad=True)

    def compute_loss(step):
        errors = []
        for time in windows.select_batch(0, step, 3):
            targets = torch.tensor((windows.get_targets(time) - windows.mean) / windows.deviation).flatten(1)
            scores = module(torch.tensor(windows.get_inputs(time)[0]).float(), edges, embeddings)
            errors.append(scores[~targets.isnan()] - targets[~targets.isnan()])
        return torch.cat(errors).abs().mean()

    losses = train_in_pytorch([*module.parameters(), embeddings], compute_loss)
    assert run.read_losses() == pytest.approx(losses, rel=1e-5)
    np.testing.assert_allclose(run.read_array("node_embeddings"), embeddings.detach(), atol=2e-4)


def test_link_prediction_trains_embeddings_that_do_not_depend_on_the_workers(dataset, finish_job, tmp_path):
    links = tmp_path / "links"
    run_halograph("prepare", dataset.parent / "input", "--task=link-prediction", "--output", links)

    start, first, second = (
        finish_job(
            f"run-{worker_count}", links, worker_count, *FLAGS, "--blocks=4", "--steps", step_count
        ).read_array("node_embeddings")
        for worker_count, step_count in [(2, 0), (1, 4), (3, 4)]
    )

    np.testing.assert_array_equal(first, second)
    assert (first != start).mean() > 0.9


@pytest.mark.parametrize(("step_count", "expected_model"), [(6, "unaveraged"), (60, "last")])
def test_exported_weights_come_with_their_own_embeddings(
    step_count, expected_model, shared_cluster, dataset, tmp_path
):
    """The job averages its weights. It improves quickly at first, and then overfits."""
    flags = ("--exchange=corrected", "--steps", step_count, "--evaluation-interval=4", "--learning-rate=0.03")
    job_id = shared_cluster.submit_job(dataset, 2, *FLAGS, *flags, "--scores")
    run = shared_cluster.finish_job(job_id, tmp_path / "run")
    best = shared_cluster.export_job(job_id, tmp_path / "best", "--model=best")

    summary = run.read_summary()
    is_last_model = summary["weights_digest"] == run.read_history()[-1]["weights_digest"]
    assert (is_last_model, summary["best_step"] < step_count) == (expected_model == "last",) * 2
    np.testing.assert_allclose(run.read_array("scores"), compute_scores(run), atol=1e-4)
    np.testing.assert_allclose(best.read_array("scores"), compute_scores(run, "best"), atol=1e-4)
    np.testing.assert_array_equal(best.read_array("node_embeddings"), run.read_array("best_node_embeddings"))
    assert best.read_summary()["validation_loss"] == pytest.approx(
        summary["best_metrics"]["validation_loss"], rel=1e-5
    )


def test_checkpoints_and_archives_continue_on_any_block_map(dataset, finish_job, tmp_path):
    flags = (
        *FLAGS,
        "--evaluation-interval=3",
        "--learning-rate=0.2",
        "--archive-directory",
        tmp_path / "archive",
    )
    (tmp_path / "archive").mkdir()
    expected = finish_job("expected", dataset, 3, *flags[:-2], "--steps=14")
    first = finish_job("first", dataset, 3, *flags, "--steps=7", export_flags=["--checkpoint"])
    archive = tmp_path / "archive" / first.read_summary()["job_id"]

    same = finish_job("same", dataset, 3, "--resume-from", first.path, "--steps=14")
    other = finish_job("other", dataset, 2, "--resume-from", archive, "--steps=14")

    assert same.read_digest() == expected.read_digest()
    assert other.read_losses() == pytest.approx(expected.read_losses(), rel=1e-4)
    for name in ("node_embeddings", "best_node_embeddings"):
        np.testing.assert_array_equal(same.read_array(name), expected.read_array(name))
        np.testing.assert_allclose(other.read_array(name), expected.read_array(name), atol=1e-2)


def prepare_named_nodes(directory: Path, nodes):
    """The subgraph of GRAPH's `nodes`, in that order and with IDs as text."""
    directory.mkdir()
    rows = [f"n{node},{GRAPH.labels[node]},{','.join(map(str, GRAPH.features[node]))}" for node in nodes]
    (directory / "nodes.csv").write_text("\n".join(["id,label,a,b,c,d,e,f,g,h", *rows]))
    edges = GRAPH.edge_index.T[np.isin(GRAPH.edge_index, nodes).all(axis=0)]
    (directory / "edges.csv").write_text("\n".join(["source,destination", *(f"n{a},n{b}" for a, b in edges)]))
    run_halograph("prepare", directory, "--directed", "--output", directory / "dataset")
    return directory / "dataset"


def test_predict_and_initial_weights_match_ids_and_give_new_nodes_zeros(shared_cluster, finish_job, tmp_path):
    run = finish_job("run", prepare_named_nodes(tmp_path / "old", np.arange(250)), 2, *FLAGS, "--steps=5")
    nodes = np.random.default_rng(0).permutation(np.arange(30, 300))
    dataset = prepare_named_nodes(tmp_path / "new", nodes)

    start = finish_job(
        "start", dataset, 3, "--initial-weights", run.path / "model.safetensors", "--steps=0", "--scores"
    )
    prediction = shared_cluster.run_command(
        "predict", run.path, dataset, "--scores", "--output", tmp_path / "out"
    )

    trained, started = (
        dict(zip(results.read_node_ids(), results.read_node_embeddings().tolist(), strict=True))
        for results in (halograph.Results(run.path), halograph.Results(start.path))
    )
    assert started == {f"n{node}": trained.get(f"n{node}", [0] * WIDTH) for node in nodes}
    assert "50 of the 270 nodes" in prediction.stderr
    np.testing.assert_allclose(
        RunDirectory(tmp_path / "out").read_array("scores"), start.read_array("scores"), atol=1e-5
    )

    damages = {
        "does not exist": lambda path: (path / "node_embeddings.npy").unlink(),
        "names the rows": lambda path: (path / "node_ids.txt").unlink(),
        "has 1 lines": lambda path: (path / "node_ids.txt").write_text("n0\n"),
        "twice": lambda path: (path / "node_ids.txt").write_text("n0\n" * 250),
        "has 2 columns": lambda path: np.save(path / "node_embeddings.npy", np.zeros((250, 2))),
        "expected finite": lambda path: np.save(path / "node_embeddings.npy", np.full((250, WIDTH), np.nan)),
    }
    for message, damage_run in damages.items():
        path = shutil.copytree(run.path, tmp_path / message)
        damage_run(path)
        arguments = ("predict", path, dataset, "--output", tmp_path / "refused")
        assert message in shared_cluster.run_command(*arguments, exit_status=1).stderr


def test_weights_of_another_run_are_not_paired_with_the_embeddings(
    shared_cluster, dataset, finish_job, tmp_path
):
    run, other = (
        finish_job(f"run-{seed}", dataset, 1, *FLAGS, "--steps=1", "--seed", seed) for seed in (0, 1)
    )
    shutil.copy(other.path / "model.safetensors", run.path)

    refusal = shared_cluster.run_command(
        "predict", run.path, dataset, "--output", tmp_path / "out", exit_status=1
    )

    assert "was exported with other weights" in refusal.stderr


@pytest.mark.parametrize("flag", ["--exchange=background", "--optimizer=whitened", "--precision=mixed"])
def test_unsupported_settings_are_refused(flag, shared_cluster, dataset):
    refusal = shared_cluster.run_command("submit", dataset, "--workers=2", *FLAGS, flag, exit_status=1)
    assert "node_embeddings" in refusal.stderr


def test_job_waits_for_the_last_replica_of_its_embeddings_and_keeps_its_digest(
    start_cluster, dataset, tmp_path
):
    cluster = start_cluster("--failure-timeout", 3, machines=4)
    job = EndlessJob(cluster, dataset, 2, *FLAGS, "--blocks=2", "--checkpoint-interval=1000000")
    job.save_checkpoint()
    workers = job.get_workers()
    for name in workers:
        cluster.pause_process(name)
    pieces = cluster.get_json(f"/v1/jobs/{job.job_id}/checkpoint")["pieces"]
    holders = [
        replica["worker"]
        for piece in pieces
        if piece["name"] == "embeddings-0"
        for replica in piece["replicas"]
    ]

    for name in holders:
        cluster.kill_process(name)
    for name in set(workers) - set(holders):
        cluster.resume_process(name)
    cluster.wait_for_progress(job.job_id, lambda progress: "piece embeddings-" in (progress["reason"] or ""))
    cluster.restart_process(holders[0])
    job.advance_steps(5)

    job.assert_matches_undisturbed_run(tmp_path)

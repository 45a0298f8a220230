"""Jobs on node pairs with several workers, against PyTorch Geometric and scikit-learn."""

import dataclasses
import itertools
import json

import numpy as np
import pytest
from e2e_support import make_community_graph, run_halograph
from e2e_support.graphs import move_targets_to_pairs, prepare_task_graphs
from e2e_support.series import hash_keys

torch = pytest.importorskip("torch")
metrics = pytest.importorskip("sklearn.metrics")
pyg = pytest.importorskip("torch_geometric")
halograph = pytest.importorskip("halograph")
torch_models = pytest.importorskip("halograph.torch_models")
functional = torch.nn.functional

NODE_COUNT = 900
# Clipping far below Adam's epsilon makes the update the normalized gradient.
GRADIENT_FLAGS = ("--steps", 1, "--max-gradient-norm", 1e-14, "--learning-rate", 1e6)


def make_graph(task):
    """The pairs of regression are edges with features. The others include self-loops and distant nodes."""
    random = np.random.default_rng(1)
    graph = make_community_graph(NODE_COUNT, degree=6)
    pairs = graph.edge_index = np.unique(graph.edge_index, axis=1)
    if task == "regression":
        graph.edge_features = random.normal([900, 0], [300, 1], (pairs.shape[1], 2)).astype(np.float32)
        labels = graph.features[pairs[0], :2] * graph.features[pairs[1], 2:4] + graph.edge_features
    else:
        other_pairs = random.integers(NODE_COUNT, size=(2, 500))
        pairs = np.unique(np.hstack([pairs[:, ::8], other_pairs, [[3, 4], [3, 4]]]), axis=1)
        classes = graph.labels[pairs]
        labels = {
            "multiclass": classes.max(axis=0),
            "binary": (classes[0] == classes[1]).astype(np.int64),
            "multilabel": (classes.T > 1).astype(np.float32),
        }[task]
    graph = move_targets_to_pairs(graph, pairs, labels)
    if task == "multilabel":
        graph.labels[::7, 1] = np.nan
        graph.sample_weights = random.random(len(labels)).astype(np.float32)
    return graph


@pytest.fixture(scope="module")
def datasets(tmp_path_factory):
    """The graph and the prepared dataset of each task."""
    torch.set_num_threads(1)
    return prepare_task_graphs(
        make_graph, ("regression", "multiclass", "binary", "multilabel"), tmp_path_factory
    )


@pytest.fixture
def run_job(run_job):
    """Sets the thread count."""
    return lambda *arguments, thread_count=1, **options: run_job(
        *arguments, "--threads", thread_count, **options
    )


def compute_embeddings(model, run, graph):
    arguments = json.loads((run.path / "model.json").read_text()).get("arguments", {})
    options = {"edge_attr": torch.as_tensor(graph.edge_features)} if "edge_dim" in arguments else {}
    return model(torch.as_tensor(graph.features), torch.as_tensor(graph.edge_index), **options)


def compute_scores(model, run, graph):
    features = None if model.pair_decoder.lin_edge is None else torch.as_tensor(graph.edge_features)
    embeddings = compute_embeddings(model, run, graph)
    return model.pair_decoder(embeddings, torch.as_tensor(graph.edge_label_index), features)


def compute_training_loss(model, run, graph):
    scores = compute_scores(model, run, graph)[graph.train_index]
    labels = torch.as_tensor(graph.labels[graph.train_index])
    if labels.ndim == 1:
        return functional.cross_entropy(scores, labels)
    if graph.sample_weights is None:
        scalings = model.pair_decoder.standardization["targets"]
        return functional.mse_loss(
            *(torch_models.standardize_columns(values, scalings) for values in (scores, labels))
        )
    weights = torch.as_tensor(graph.sample_weights[graph.train_index])[:, None] * ~labels.isnan()
    losses = functional.binary_cross_entropy_with_logits(scores, labels.nan_to_num(), reduction="none")
    return (weights * losses).sum() / weights.sum()


def assert_close(actual, expected):
    expected = expected.detach().numpy()
    np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-4 * np.abs(expected).max())


def assert_first_step(initial, run, graph, encoder=None):
    """`run` has GRADIENT_FLAGS, and started from the weights of `initial`."""
    model, trained = (torch_models.load_model(result.path, encoder=encoder) for result in (initial, run))
    loss = compute_training_loss(model, run, graph)
    loss.backward()
    assert run.read_losses() == pytest.approx([loss.item()], rel=1e-5)
    flatten = torch.nn.utils.parameters_to_vector
    gradient = flatten(parameter.grad for parameter in model.parameters())
    update = flatten(model.parameters()) - flatten(trained.parameters())
    assert_close(update.detach(), gradient / gradient.norm())
    scores = run.read_array("scores")
    assert_close(scores, compute_scores(trained, run, graph)[: len(scores)])


@pytest.mark.parametrize(
    ("task", "options"),
    [
        ("regression", "--model sage --residual --layer-norm"),
        ("regression", "--model gine"),
        ("regression", "--model gcn --edge-features off --layers 1"),
        ("multiclass", "--model gat --heads 4"),
        ("multiclass", "--model transformer --heads 2 --pre-norm"),
        ("multilabel", "--model gin --input-projection"),
        ("binary", "--model gcn --decoder dot --layers 2"),
    ],
)
def test_scores_and_gradients_match_pytorch(task, options, datasets, run_job):
    graph, dataset = datasets[task]
    flags = ("--hidden", 20, *options.split())
    assert_first_step(
        run_job(dataset, *flags, "--steps", 0), run_job(dataset, *flags, *GRADIENT_FLAGS), graph
    )


@pytest.mark.parametrize(("task", "decoder"), [("regression", "mlp"), ("binary", "dot")])
def test_captured_encoder_gets_a_decoder(task, decoder, datasets, run_job, tmp_path):
    """In the regression, one worker has more training pairs than a batch of its two threads."""
    graph, dataset = datasets[task]
    torch.manual_seed(0)
    encoder = pyg.nn.models.GraphSAGE(graph.features.shape[1], 12, 2, out_channels=40)
    data = pyg.data.Data(torch.as_tensor(graph.features), torch.as_tensor(graph.edge_index))
    flags = ("--model", halograph.export_model(encoder, data, tmp_path / "model"), "--embeddings")
    flags += ("--decoder", decoder)
    initial = run_job(dataset, *flags, "--steps", 1, "--learning-rate", 0)

    assert torch_models.load_model(initial.path, encoder=encoder).pair_decoder.kind == decoder
    assert_close(initial.read_array("embeddings"), encoder(data.x, data.edge_index))
    for worker_count in (1, 4):
        run = run_job(dataset, *flags, *GRADIENT_FLAGS, worker_count=worker_count, thread_count=2)
        assert_first_step(initial, run, graph, encoder)


def test_captured_encoder_accepts_the_flags_of_built_in_encoders(datasets, shared_cluster, run_job, tmp_path):
    graph, dataset = datasets["regression"]
    torch.manual_seed(0)
    encoder = pyg.nn.models.GraphSAGE(graph.features.shape[1], 12, 2)
    data = pyg.data.Data(torch.as_tensor(graph.features), torch.as_tensor(graph.edge_index))
    flags = ("--model", halograph.export_model(encoder, data, tmp_path / "model"), "--edge-features", "off")
    initial, run = run_job(dataset, *flags, "--steps", 0), run_job(dataset, *flags, *GRADIENT_FLAGS)

    assert torch_models.load_model(run.path, encoder=encoder).pair_decoder.lin_edge is None
    assert_first_step(initial, run, graph, encoder)
    restored = run_job(dataset, "--initial-weights", run.path / "model.safetensors", "--steps", 0)
    shared_cluster.run_command("predict", run.path, dataset, "--output", tmp_path / "predicted", "--scores")
    for scores in (restored.read_array("scores"), np.load(tmp_path / "predicted/scores.npy")):
        assert_close(scores, torch.tensor(run.read_array("scores")))


def test_captured_encoder_that_reads_edge_features_refuses_to_ignore_them(datasets, tmp_path):
    graph, dataset = datasets["regression"]
    data = pyg.data.Data(*map(torch.as_tensor, (graph.features, graph.edge_index, graph.edge_features)))
    encoder = pyg.nn.models.GAT(graph.features.shape[1], 12, 1, edge_dim=2)
    flags = ("--model", halograph.export_model(encoder, data, tmp_path / "model"), "--edge-features", "off")
    result = run_halograph("plan", dataset, "--workers", 2, *flags, exit_status=1)
    assert "reads edge_attr, but edge_features is off" in result.stderr


def add_first_negatives(graph, candidates, negatives_per_link):
    """Returns `graph` with the pairs that step 0 of seed 0 draws."""
    negatives = []
    for pair, index in itertools.product(
        graph.train_index[graph.labels[graph.train_index] > 0], range(negatives_per_link)
    ):
        bits = hash_keys(hash_keys(0, -2), 0, int(pair), index)
        negatives.append(graph.edge_label_index[:, pair].copy())
        negatives[-1][bits % 2] = candidates[(bits >> 32) * len(candidates) >> 32]
    return dataclasses.replace(
        graph,
        edge_label_index=np.hstack([graph.edge_label_index, np.transpose(negatives)]),
        labels=np.pad(graph.labels, (0, len(negatives))),
        train_index=np.append(graph.train_index, len(graph.labels) + np.arange(len(negatives))),
    )


def test_drawn_negatives_have_the_gradient_of_pytorch_on_any_partition_map(datasets, run_job, tmp_path):
    graph, dataset = datasets["binary"]
    run_halograph("plan", dataset, "--workers", 2, "--output-assignment", tmp_path / "assignment")
    graph = add_first_negatives(graph, np.load(tmp_path / "assignment/order.npy"), 3)
    initial = run_job(dataset, "--steps", 0)
    for worker_count in (1, 3, 4):
        run = run_job(dataset, "--negative-edges", 3, *GRADIENT_FLAGS, worker_count=worker_count)
        assert_first_step(initial, run, graph)


def test_link_metrics_rank_each_link_among_the_negatives_of_its_split(datasets, run_job):
    graph, dataset = datasets["binary"]
    run = run_job(dataset, "--steps", 3, "--hidden", 8)
    summary = run.read_summary()
    scores = np.diff(run.read_array("scores"))[:, 0]

    assert summary["selection_metric"] == "validation_roc_auc"
    for split, indices in [("train", graph.train_index), ("test", graph.test_index)]:
        links, negatives = (scores[indices][graph.labels[indices] == label] for label in (1, 0))
        higher_counts = (negatives > links[:, None]).sum(axis=1)
        tie_counts = (negatives == links[:, None]).sum(axis=1)
        expected_roc_auc = metrics.roc_auc_score(graph.labels[indices], scores[indices])
        assert summary[f"{split}_roc_auc"] == pytest.approx(expected_roc_auc, abs=5e-4)
        assert summary[f"{split}_mrr"] == pytest.approx(
            np.mean(1 / (1 + higher_counts + tie_counts / 2)), abs=5e-5
        )
        for rank in (1, 10, 20, 50, 100):
            assert summary[f"{split}_hits_at_{rank}"] == pytest.approx(
                np.mean(higher_counts + tie_counts < rank)
            )


def test_links_of_a_random_graph_cannot_be_predicted(run_job, tmp_path):
    """The model recognizes links that carry messages, so a leak would raise the test score."""
    random = np.random.default_rng(0)
    np.savez(
        tmp_path / "graph.npz",
        edge_index=random.integers(3000, size=(2, 9000)),
        features=random.normal(size=(3000, 32)),
    )
    run_halograph(
        "prepare",
        tmp_path / "graph.npz",
        "--task",
        "link-prediction",
        "--undirected",
        "--output",
        tmp_path / "dataset",
    )
    summary = run_job(tmp_path / "dataset", "--steps", 40, "--layers", 2, "--hidden", 32).read_summary()
    assert summary["train_roc_auc"] > 0.85
    assert summary["test_roc_auc"] == pytest.approx(0.5, abs=0.04)


def test_early_stopping_follows_a_link_metric(datasets, run_job):
    flags = ("--metric", "mrr", "--evaluation-interval", 2, "--early-stopping-evaluations", 3, "--hidden", 8)
    run = run_job(datasets["binary"][1], *flags)
    evaluations = [record for record in run.read_history() if "validation_mrr" in record]
    best_step = max(evaluations, key=lambda record: record["validation_mrr"])["step"]
    assert run.read_summary()["best_step"] == best_step
    assert evaluations[-1]["step"] < 400


def test_weights_carry_their_decoder(datasets, run_job):
    dataset = datasets["binary"][1]
    run = run_job(dataset, "--decoder", "dot", "--layers", 1, "--hidden", 8, "--steps", 3)
    restored = run_job(dataset, "--initial-weights", run.path / "model.safetensors", "--steps", 0)
    np.testing.assert_allclose(restored.read_array("scores"), run.read_array("scores"), atol=1e-5)


@pytest.mark.parametrize(
    ("task", "options", "message"),
    [
        ("multiclass", "--decoder dot", "decoder dot computes one value per pair"),
        ("regression", "--negative-edges 2", "negative_edges is 2"),
        ("multiclass", "--metric mrr", "metric is mrr"),
        ("binary", "--optimizer whitened", "does not support targets on node pairs"),
    ],
)
def test_settings_that_do_not_fit_the_pairs_are_refused(task, options, message, datasets):
    result = run_halograph("plan", datasets[task][1], "--workers", 2, *options.split(), exit_status=1)
    assert message in result.stderr

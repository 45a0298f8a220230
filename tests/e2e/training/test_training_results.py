"""The numbers of real clusters, against each other and against PyTorch Geometric."""

import dataclasses
import json

import numpy as np
import pytest
from e2e_support import SHARED_DATA, Graph, make_community_graph, prepare_graph, train_graph

EXACT = ("--staleness", 0, "--precision", "fp32")


def train_reference(graph, initial_weights_path, step_count, hidden):
    """Saves seeded weights, trains PyTorch Geometric's GraphSAGE from them, and returns its losses."""
    torch = pytest.importorskip("torch")
    models = pytest.importorskip("torch_geometric.nn.models")
    safetensors = pytest.importorskip("safetensors.torch")
    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = models.GraphSAGE(graph.features.shape[1], hidden, 3, int(graph.labels.max()) + 1)
    safetensors.save_file(model.state_dict(), initial_weights_path)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    features, edges, labels = map(torch.as_tensor, (graph.features, graph.edge_index, graph.labels))
    losses = []
    for _ in range(step_count):
        optimizer.zero_grad()
        scores = model(features, edges)
        loss = torch.nn.functional.cross_entropy(scores[graph.train_index], labels[graph.train_index])
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
    return losses


def compute_reference_scores(run, graph):
    """Builds the model that model.json describes and loads the exported weights strictly."""
    torch = pytest.importorskip("torch")
    models = pytest.importorskip("torch_geometric.nn.models")
    safetensors = pytest.importorskip("safetensors.torch")
    description = json.loads((run.path / "model.json").read_text())
    model = getattr(models, description["class"].rpartition(".")[2])(**description["arguments"])
    model.load_state_dict(safetensors.load_file(run.path / "model.safetensors"), strict=True)
    with torch.no_grad():
        return model.eval()(torch.as_tensor(graph.features), torch.as_tensor(graph.edge_index)).numpy()


def make_degenerate_graph():
    """Returns a graph and its four parts.

    Part 0 has duplicate edges and self-loops, part 1 no training node, part 2 no cut edge, and part 3 only
    isolated nodes.
    """
    graph = make_community_graph(node_count=200)
    parts = np.arange(200) // 50
    source_parts, destination_parts = parts[graph.edge_index]
    is_kept = (np.maximum(source_parts, destination_parts) < 2) | (
        (source_parts == 2) & (destination_parts == 2)
    )
    edges = graph.edge_index[:, is_kept]
    graph.edge_index = np.hstack([edges, edges[:, :60], np.tile(np.arange(20), (2, 2))])
    graph.train_index = graph.train_index[parts[graph.train_index] != 1]
    graph.valid_index = graph.valid_index[parts[graph.valid_index] != 0]
    return graph, parts


def prepare_parts(graph, parts, directory):
    np.save(directory / "parts.npy", parts)
    return prepare_graph(graph, directory, "--assignment", directory / "parts.npy")


def test_exact_losses_do_not_depend_on_the_worker_count(small_dataset, tmp_path):
    flags = (*EXACT, "--steps", 20, "--dropout", 0.3)
    runs = [train_graph(small_dataset, tmp_path / str(count), count, *flags) for count in (1, 4, 16)]
    for run in runs[1:]:
        assert run.read_losses() == pytest.approx(runs[0].read_losses(), rel=1e-4)
        assert run.read_summary()["max_staleness"] == 0


@pytest.mark.parametrize("is_degenerate", [False, True], ids=["community", "degenerate"])
def test_exact_training_matches_pytorch_geometric(is_degenerate, small_graph, small_dataset, tmp_path):
    graph, dataset = small_graph, small_dataset
    if is_degenerate:
        graph, parts = make_degenerate_graph()
        dataset = prepare_parts(graph, parts, tmp_path)
    weights = tmp_path / "initial.safetensors"
    expected_losses = train_reference(graph, weights, step_count=20, hidden=24)

    flags = (
        *EXACT,
        "--steps",
        20,
        "--hidden",
        24,
        "--initial-weights",
        weights,
        "--allow-foreign-weights",
        "--residual=off",
        "--scores",
    )
    run = train_graph(dataset, tmp_path / "run", 4, *flags)

    assert run.read_losses() == pytest.approx(expected_losses, rel=1e-4)
    expected_scores = compute_reference_scores(run, graph)
    np.testing.assert_allclose(run.read_array("scores"), expected_scores, atol=1e-4)
    np.testing.assert_array_equal(run.read_array(), expected_scores.argmax(axis=1))


def test_default_training_exports_the_results_of_an_exact_forward_pass(tmp_path):
    graph, parts = make_degenerate_graph()
    flags = ("--steps", 60, "--scores")
    run = train_graph(prepare_parts(graph, parts, tmp_path), tmp_path / "run", 4, *flags)

    assert run.read_losses()[-1] < run.read_losses()[0] / 2
    np.testing.assert_allclose(run.read_array("scores"), compute_reference_scores(run, graph), atol=1e-3)


def test_one_training_node_among_four_partitions_gives_the_loss_of_one_partition(tmp_path):
    graph = make_community_graph(node_count=100)
    graph.train_index, graph.valid_index = graph.train_index[:1], graph.valid_index[:1]
    dataset = prepare_graph(graph, tmp_path)

    one, four = (train_graph(dataset, tmp_path / str(count), count, *EXACT, "--steps", 3) for count in (1, 4))

    assert four.read_losses() == pytest.approx(one.read_losses(), rel=1e-4)
    assert four.read_summary()["validation_loss"] == pytest.approx(
        one.read_summary()["validation_loss"], 1e-4
    )


def test_a_graph_without_edges_trains_on_more_workers_than_it_has_nodes(tmp_path):
    features = np.eye(3, dtype=np.float32)
    graph = Graph(np.zeros((2, 0), np.int64), features, np.array([0, 1, 1]), np.arange(2), np.array([2]))

    run = train_graph(graph.write_files(tmp_path / "input"), tmp_path / "run", 4, "--steps", 30)

    assert list(run.read_array()[:2]) == [0, 1]
    assert run.read_summary()["test_accuracy"] is None


@pytest.mark.skipif(not (SHARED_DATA / "cora.npz").exists(), reason=f"{SHARED_DATA}/cora.npz is absent")
def test_cora_is_as_accurate_on_four_workers_as_on_one(tmp_path):
    with np.load(SHARED_DATA / "cora.npz") as arrays:
        dataset = prepare_graph(
            Graph(*(arrays[field.name] for field in dataclasses.fields(Graph)[:6])), tmp_path
        )
    flags = (*EXACT, "--layers", 2, "--hidden", 16, "--dropout", 0.5, "--steps", 30)

    one, four = (train_graph(dataset, tmp_path / str(count), count, *flags) for count in (1, 4))

    assert four.read_losses() == pytest.approx(one.read_losses(), rel=1e-3)
    assert four.read_summary()["test_accuracy"] == pytest.approx(
        one.read_summary()["test_accuracy"], abs=0.002
    )
    assert four.read_summary()["test_accuracy"] > 0.72


@pytest.mark.parametrize(
    ("task", "shape"), [("regression", (300,)), ("regression", (300, 3)), ("multilabel", (300, 3))]
)
def test_predictions_have_the_shape_of_the_labels_and_give_the_reported_metric(task, shape, tmp_path):
    graph = make_community_graph(node_count=300)
    values = graph.features[:, :3] if len(shape) == 2 else graph.features[:, 0]
    graph.labels = values if task == "regression" else (values > 0).astype(np.uint8)
    directory = graph.write_files(tmp_path / "input")
    (directory / "node_ids.txt").write_text("".join(f"n{index}\n" for index in range(300)))

    run = train_graph(directory, tmp_path / "run", 3, "--task", task, "--steps", 50, "--allow-label-copies")

    predictions = run.read_array()
    assert (predictions.shape, predictions.dtype) == (shape, graph.labels.dtype)
    metric = np.abs(predictions.astype(np.float64) - graph.labels)[graph.valid_index].mean()
    key, expected = (
        ("validation_mae", metric) if task == "regression" else ("validation_accuracy", 1 - metric)
    )
    assert run.read_summary()[key] == pytest.approx(expected, rel=1e-4)
    table = np.loadtxt(run.path / "predictions.csv", str, delimiter=",", skiprows=1)
    np.testing.assert_array_equal(table[:, 1:].astype(np.float32).reshape(shape), predictions)

"""Edge features are imported, stored with their edges, and used by GAT and GINE."""

import dataclasses
import json

import numpy as np
import pytest
from e2e_support import RunDirectory, make_community_graph, prepare_graph, run_halograph
from e2e_support.dataset_reader import read_dataset


@pytest.fixture(scope="module")
def road_graph():
    """A node's class is whether its in-edges are long. Lengths are in meters, and speed limits in km/h."""
    random = np.random.default_rng(0)
    graph = make_community_graph(degree=4)
    edge_count = graph.edge_index.shape[1]
    lengths = random.uniform(100, 2000, edge_count)
    graph.edge_features = np.column_stack([lengths, random.choice([30, 50, 80], edge_count)]).astype(
        np.float32
    )
    graph.labels = (np.bincount(graph.edge_index[1], lengths) > 4200).astype(np.int64)
    return graph


@pytest.fixture(scope="module")
def road_dataset(road_graph, tmp_path_factory):
    return prepare_graph(road_graph, tmp_path_factory.mktemp("roads"))


def list_edges(graph):
    weights = [] if graph.edge_weight is None else [graph.edge_weight]
    return sorted(zip(*graph.edge_index, *weights, *graph.edge_features.T, strict=True))


@pytest.mark.parametrize("has_weights", [False, True])
def test_features_stay_with_their_edges_in_any_input_order(has_weights, tmp_path):
    random = np.random.default_rng(1)
    graph = make_community_graph(node_count=5000)
    graph.edge_features = random.integers(0, 3, (40_000, 3))
    graph.edge_weight = random.integers(1, 3, 40_000) if has_weights else None
    reordered = dataclasses.replace(
        graph,
        edge_index=graph.edge_index[:, ::-1],
        edge_features=np.asfortranarray(graph.edge_features[::-1]),
        edge_weight=graph.edge_weight[::-1] if has_weights else None,
    )

    stored = read_dataset(prepare_graph(graph, tmp_path / "first", "--threads", 1))

    assert list_edges(stored) == list_edges(graph)
    assert (
        read_dataset(prepare_graph(reordered, tmp_path / "second", "--threads", 3)).manifest
        == stored.manifest
    )


def test_an_added_reverse_edge_gets_the_features_of_its_edge(tmp_path):
    arrays = {"edge_index": [[0, 1, 1, 2], [1, 0, 2, 2]], "edge_attr": [1, 2, 3, 4], "x": [0, 1, 2]}
    np.savez(tmp_path / "graph.npz", **arrays)

    run_halograph("prepare", tmp_path / "graph.npz", "--undirected", "--output", tmp_path / "dataset")

    assert list_edges(read_dataset(tmp_path / "dataset")) == [
        (0, 1, 1),
        (1, 0, 2),
        (1, 2, 3),
        (2, 1, 3),
        (2, 2, 4),
    ]


@pytest.mark.parametrize(
    ("edge_features", "message"),
    [
        (np.ones((3999, 2)), "has 3999 rows, expected one for each of the 4000 edges"),
        (np.ones((4000, 257)), "1 to 256 columns"),
        (np.where(np.arange(4000) == 2500, np.nan, 1), "edge_features.npy: row 2500"),
    ],
)
def test_invalid_edge_features_are_refused(edge_features, message, road_graph, tmp_path):
    directory = dataclasses.replace(road_graph, edge_features=edge_features).write_files(tmp_path / "input")

    assert (
        message in run_halograph("prepare", directory, "--output", tmp_path / "dataset", exit_status=1).stderr
    )


def test_gine_but_not_gin_learns_labels_that_depend_on_edge_features(
    road_dataset, small_dataset, shared_cluster, tmp_path
):
    runs = {}
    for model in ("gin", "gine"):
        flags = (
            "--workers",
            4,
            "--model",
            model,
            "--layers",
            2,
            "--hidden",
            16,
            "--steps",
            150,
            "--weight-decay",
            0.01,
        )
        result = shared_cluster.run_command("submit", road_dataset, *flags)
        assert ("ignores the dataset's edge features" in result.stderr) == (model == "gin")
        runs[model] = shared_cluster.finish_job(result.stdout.strip(), tmp_path / model)
    assert runs["gin"].read_summary()["validation_accuracy"] < 0.6
    assert runs["gine"].read_summary()["validation_accuracy"] > 0.85

    shared_cluster.run_command("predict", runs["gine"].path, road_dataset, "--output", tmp_path / "predicted")
    np.testing.assert_array_equal(
        RunDirectory(tmp_path / "predicted").read_array(), runs["gine"].read_array()
    )
    shared_cluster.run_command("predict", runs["gin"].path, small_dataset, "--output", tmp_path / "other")
    result = shared_cluster.run_command(
        "predict", runs["gine"].path, small_dataset, "--output", tmp_path / "refused", exit_status=1
    )
    assert "the model has 2 edge features, but the dataset has 0" in result.stderr


def test_gat_attends_to_the_marked_edges_and_loads_into_the_stock_class(shared_cluster, tmp_path):
    torch = pytest.importorskip("torch")
    random = np.random.default_rng(2)
    graph = make_community_graph(feature_count=1)
    graph.features = random.choice([-1, 1], (1000, 1)).astype(np.float32)
    is_marked = np.arange(8000) % 8 == 0
    graph.edge_features = np.column_stack([is_marked, random.normal(size=8000)]).astype(np.float32)
    graph.labels[graph.edge_index[1, is_marked]] = graph.features[graph.edge_index[0, is_marked], 0] > 0
    dataset = prepare_graph(graph, tmp_path)

    def run_job(setting):
        flags = ("--model", "gat", "--layers", 1, "--steps", 100, "--learning-rate", 0.05, "--scores")
        job_id = shared_cluster.submit_job(dataset, 4, *flags, "--edge-features", setting)
        return shared_cluster.finish_job(job_id, tmp_path / setting, "--scores")

    run = run_job("on")

    assert run_job("off").read_summary()["validation_accuracy"] < 0.75
    assert run.read_summary()["validation_accuracy"] > 0.95
    description = json.loads((run.path / "model.json").read_text())
    assert description["class"] == "torch_geometric.nn.models.GAT"
    model = pytest.importorskip("torch_geometric.nn.models").GAT(**description["arguments"])
    model.load_state_dict(pytest.importorskip("safetensors.torch").load_file(run.path / "model.safetensors"))
    scores = model(
        torch.tensor(graph.features),
        torch.tensor(graph.edge_index),
        edge_attr=torch.tensor(graph.edge_features),
    )
    np.testing.assert_allclose(run.read_array("scores"), scores.detach(), atol=1e-4)


def test_plan_counts_edge_features_and_gine_requires_them(road_dataset, small_dataset):
    def estimate_memory(edge_feature_count):
        sizes = ("--nodes", 10**6, "--edges", 10**8, "--edge-feature-count", edge_feature_count)
        result = run_halograph("plan", *sizes, "--workers", 1, "--model", "gine", "--skip-timing", "--json")
        return json.loads(result.stdout)["partitions"][0]["memory_bytes"]

    assert estimate_memory(3) - estimate_memory(2) >= 8 * 10**8
    assert json.loads(
        run_halograph("plan", road_dataset, "--workers", 2, "--model", "gine", "--json").stdout
    )["is_step_time_calibrated"]
    result = run_halograph("plan", small_dataset, "--workers", 2, "--model", "gine", exit_status=1)
    assert "needs edge features" in result.stderr


def test_columns_of_an_edge_list_become_features_whose_order_predict_checks(shared_cluster, tmp_path):
    (tmp_path / "nodes.csv").write_text("id,size,label,split\na,1,x,train\nb,2,y,train\nc,3,x,valid\n")
    (tmp_path / "edges.csv").write_text(
        "lanes,from,to,name,weight\n1,a,b,Mill Lane,0.5\n9,a,z,,9\n,b,c,,1.5\n3,c,a,A1,2.5\n"
    )
    flags = (
        tmp_path / "edges.csv",
        "--nodes",
        tmp_path / "nodes.csv",
        "--skip-unknown-edges",
        "--edge-feature-columns",
    )

    run_halograph("prepare", *flags, "weight,lanes", "--output", tmp_path / "dataset")

    assert list_edges(read_dataset(tmp_path / "dataset")) == [(0, 1, 0.5, 1), (1, 2, 1.5, 2), (2, 0, 2.5, 3)]
    job_id = shared_cluster.submit_job(tmp_path / "dataset", 4, "--model", "gine", "--steps", 1)
    run = shared_cluster.finish_job(job_id, tmp_path / "run")
    result = run_halograph(
        "predict", run.path, *flags, "lanes,weight", "--output", tmp_path / "predicted", exit_status=1
    )
    assert "edge features have other names or another order" in result.stderr

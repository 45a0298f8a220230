"""Jobs on typed graphs, against PyTorch Geometric on the same graphs."""

import csv

import halograph
import numpy as np
import pytest
from e2e_support import EndlessJob

torch = pytest.importorskip("torch")
geometric = pytest.importorskip("torch_geometric")
typed_graphs = pytest.importorskip("e2e_support.typed_graphs")

pytestmark = pytest.mark.usefixtures("python_package_environment")

STEP_COUNT = 8
ADAM_FLAGS = (
    "--optimizer=adam",
    "--learning-rate=0.01",
    "--weight-decay=0",
    "--warmup-steps=0",
    "--max-gradient-norm=0",
    "--learning-rate-schedule=constant",
)


def read_losses(run):
    return [record["loss"] for record in halograph.Results(run.path).read_history()]


def prepare_graph(seed, target="road"):
    data = typed_graphs.make_typed_graph(seed, target)
    dataset = halograph.prepare_pyg_data(data, "dataset", undirected=True, quiet=True)
    return typed_graphs.add_reverse_edges(data), dataset.directory


@pytest.mark.parametrize(
    ("seed", "class_name", "target", "flags"),
    [
        (1, "HeteroConvNetwork", "road", ["--threads=3"]),
        (2, "HeteroConvNetwork", "sensor", ["--recompute-activations=on", "--blocks=6"]),
        (3, "RelationalNetwork", "lane", []),
        (4, "ConvertedNetwork", "sensor", []),
    ],
)
def test_captured_model_has_the_losses_of_pytorch(run_job, seed, class_name, target, flags):
    data, dataset = prepare_graph(seed, target)
    torch.manual_seed(seed)
    module = getattr(typed_graphs, class_name)(data)
    model = halograph.export_model(module, data, "model")

    run = run_job(dataset, "--model", model, "--steps", STEP_COUNT, *ADAM_FLAGS, *flags, worker_count=3)

    expected = typed_graphs.compute_training_losses(module, data, target, STEP_COUNT)
    np.testing.assert_allclose(read_losses(run), expected, rtol=0, atol=1e-5)
    results = halograph.Results(run.path)
    scores = typed_graphs.compute_scores(results.load_model(encoder=module), data, target)
    np.testing.assert_allclose(results.read_scores(), scores.detach(), atol=1e-4)


@pytest.mark.parametrize(
    ("seed", "flags"),
    [
        (5, ["--layers=3"]),
        (6, ["--layers=3", "--pre-norm", "--layer-norm", "--input-projection", "--linear-head=on"]),
        (7, ["--model=gatv2", "--heads=2", "--residual", "--layers=3"]),
        (8, ["--model=transformer", "--heads=2"]),
    ],
)
def test_built_in_model_has_the_losses_of_pytorch(run_job, seed, flags):
    data, dataset = prepare_graph(seed)
    flags = [*flags, "--hidden=8", "--dropout=0", *ADAM_FLAGS]
    module = halograph.Results(run_job(dataset, "--steps=0", *flags, worker_count=1).path).load_model()

    run = run_job(dataset, "--steps", STEP_COUNT, *flags, worker_count=3)

    expected = typed_graphs.compute_training_losses(module, data, "road", STEP_COUNT)
    # Adam amplifies the rounding errors of GATv2's zero gradients: PyTorch's fp64 losses differ by 1e-4.
    exact_count = 3 if "--model=gatv2" in flags else STEP_COUNT
    np.testing.assert_allclose(read_losses(run)[:exact_count], expected[:exact_count], rtol=0, atol=1e-5)
    np.testing.assert_allclose(read_losses(run), expected, rtol=0, atol=1e-3)


def test_node_embeddings_have_the_losses_of_pytorch_and_are_matched_by_type_and_id(run_job):
    data, dataset = prepare_graph(17)
    flags = ["--node-embeddings=4", "--hidden=8", "--dropout=0", *ADAM_FLAGS]
    initial = halograph.Results(run_job(dataset, "--steps=0", *flags, worker_count=1).path)

    run = run_job(dataset, "--steps", STEP_COUNT, "--blocks=6", *flags, worker_count=3)

    class Network(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.network = initial.load_model()
            self.embeddings = torch.nn.ParameterDict(
                {name: torch.tensor(initial.read_node_embeddings(node_type=name)) for name in data.node_types}
            )

        def forward(self, x_dict, edge_index_dict):
            x_dict = {name: torch.hstack([x, self.embeddings[name]]) for name, x in x_dict.items()}
            return self.network(x_dict, edge_index_dict)

    expected = typed_graphs.compute_training_losses(Network(), data, "road", STEP_COUNT)
    np.testing.assert_allclose(read_losses(run), expected, rtol=0, atol=1e-5)
    # The nodes of the later types get other rows.
    data["city"].x = torch.zeros(5, 0)
    other = halograph.prepare_pyg_data(data, "other", undirected=True, quiet=True)
    results = halograph.predict_nodes(run.path, other, "predictions", scores=True, quiet=True)
    np.testing.assert_allclose(results.read_scores(), halograph.Results(run.path).read_scores(), atol=1e-5)


def test_captured_model_trains_the_embeddings_of_the_types_that_it_reads(run_job):
    data, dataset = prepare_graph(18)
    data["city"].node_embeddings = torch.zeros(2, 3)

    class Network(typed_graphs.HeteroConvNetwork):
        def forward(self, x_dict, edge_index_dict, node_embeddings_dict):
            city_rows = node_embeddings_dict["city"].sum(dim=1, keepdim=True)
            return super().forward(x_dict | {"city": city_rows}, edge_index_dict)

    module = Network(data)
    flags = ["--model", halograph.export_model(module, data, "model"), *ADAM_FLAGS]

    initial, final = (
        halograph.Results(run_job(dataset, "--steps", count, *flags).path) for count in (0, STEP_COUNT)
    )

    for name in data.node_types:
        changes = final.read_node_embeddings(node_type=name) - initial.read_node_embeddings(node_type=name)
        assert changes.any() == (name == "city")
    embeddings = {"city": torch.tensor(final.read_node_embeddings(node_type="city"))}
    scores = final.load_model(encoder=module)(data.x_dict, data.edge_index_dict, embeddings)["road"]
    np.testing.assert_allclose(final.read_scores(), scores.detach(), atol=1e-4)


def test_default_model_is_graphsage_after_to_hetero(run_job):
    data, dataset = prepare_graph(9)
    results = halograph.Results(
        run_job(dataset, "--steps=3", "--layers=3", "--hidden=8", worker_count=2).path
    )

    module = typed_graphs.ConvertedNetwork(data)
    module.network.load_state_dict(results.load_model().state_dict(), strict=True)

    np.testing.assert_allclose(results.read_scores(), module(data)["road"].detach(), atol=1e-5)


def test_weights_and_scalings_apply_per_type(run_job):
    data = typed_graphs.make_typed_graph(10, "sensor")
    data["sensor"].x[:, 1] = 5000 + 300 * data["sensor"].x[:, 1]
    data["lane"].x[:, 0] *= 1e4
    data["sensor"].y = 900 + 50 * (data["sensor"].x[:, 0] + torch.randn(data["sensor"].num_nodes))
    data["sensor"].sample_weight = torch.rand(data["sensor"].num_nodes)
    data["sensor", "on", "road"].edge_weight = torch.rand(data["sensor", "on", "road"].num_edges)
    data = geometric.transforms.ToUndirected()(data)
    dataset = halograph.prepare_pyg_data(data, "dataset", task="regression", quiet=True)

    results = halograph.Results(run_job(dataset.directory, "--steps=3", "--hidden=8", worker_count=3).path)

    expected = results.load_model()(data.x_dict, data.edge_index_dict, data.edge_weight_dict)["sensor"]
    np.testing.assert_allclose(results.read_predictions(), expected.detach()[:, 0], rtol=1e-5)
    scalings = results.read_summary()["dataset_info"]["standardization"]["features"]
    assert [entry[:2] for entry in scalings] == [[0, 1], [22, 23]]


def test_digest_depends_on_the_blocks_but_not_on_the_workers(run_job):
    _, dataset = prepare_graph(11)
    flags = ["--steps=12", "--layers=3", "--hidden=16", "--dropout=0.2", "--blocks=6"]

    exact = run_job(dataset, *flags, "--exchange=exact", worker_count=1)
    for mode, tolerance in {"exact": 0, "corrected": 0.02, "background": 0.5}.items():
        mode_flags = [*flags, f"--exchange={mode}", *(["--staleness=4"] if mode == "background" else [])]
        mode_flags += ["--row-tolerance=0.002"] if mode == "corrected" else []
        first = exact if mode == "exact" else run_job(dataset, *mode_flags, worker_count=2)
        second = run_job(dataset, *mode_flags, "--threads=2", "--recompute-activations=on", worker_count=3)

        assert first.read_digest() == second.read_digest(), mode
        np.testing.assert_allclose(read_losses(first), read_losses(exact), rtol=tolerance)


def test_killed_worker_changes_no_digest(start_cluster, tmp_path):
    _, dataset = prepare_graph(16)
    cluster = start_cluster(machines=4)
    flags = ["--layers=3", "--hidden=8", "--dropout=0.2", "--guard=off", "--staleness=3", "--rebalance=off"]
    job = EndlessJob(cluster, dataset.resolve(), 3, *flags)
    job.advance_steps(5)
    job.save_checkpoint()
    job.advance_steps(5)

    cluster.kill_process(job.get_workers()[1])
    job.wait_for_fields(state="running", recovery_count=1)
    job.advance_steps(5)

    job.assert_matches_undisturbed_run(tmp_path)


def test_cached_rows_are_exact_while_the_weights_stay(run_job):
    _, dataset = prepare_graph(12)
    flags = ["--steps=10", "--layers=3", "--hidden=16", "--dropout=0", "--learning-rate=1e-9"]

    stale = run_job(dataset, *flags, "--exchange=background", "--staleness=4", "--wire-bits=32")

    np.testing.assert_allclose(read_losses(stale), read_losses(run_job(dataset, *flags))[0], rtol=1e-5)
    assert halograph.Results(stale.path).read_summary()["max_staleness"] > 0


@pytest.mark.parametrize("relation", [("sensor", "on", "road"), ("road", "joins", "road")])
def test_links_and_their_negatives_have_the_types_of_the_relation(run_job, relation):
    data = typed_graphs.make_typed_graph(13)
    dataset = halograph.prepare_pyg_data(
        data, "dataset", task="link-prediction", target=relation, undirected=True, quiet=True
    )
    flags = ["--hidden=8", "--dropout=0", "--decoder=dot", "--embeddings", "--negative-edges=20"]

    results = halograph.Results(run_job(dataset.directory, "--steps=2", *flags, worker_count=3).path)

    types, pairs = np.array(results.read_node_types()), results.read_pair_index()
    assert {*zip(*types[pairs], strict=True)} == {relation[::2]}
    with (results.directory / "predictions.csv").open() as file:
        assert {(row["source_type"], row["destination_type"]) for row in csv.DictReader(file)} == {
            relation[::2]
        }
    embeddings = results.read_embeddings()
    np.testing.assert_allclose(
        results.read_scores()[:, 0], embeddings[pairs].prod(axis=0).sum(axis=1), atol=1e-5
    )
    assert np.array_equal(embeddings.any(axis=1), np.isin(types, relation))
    # An endpoint of any other type would score 0, so the drawn negatives have the loss of all typed pairs.
    sources, destinations = (embeddings[types == name] for name in relation[::2])
    links = pairs[:, : data[relation].num_edges]
    negative_scores = np.hstack([embeddings[links[0]] @ destinations.T, embeddings[links[1]] @ sources.T])
    weights = np.repeat([1 / len(destinations), 1 / len(sources)], [len(destinations), len(sources)]) / 2
    negative_loss = (np.logaddexp(0, negative_scores) @ weights).mean()
    link_loss = np.logaddexp(0, -results.read_scores()[: links.shape[1]]).mean()
    assert results.read_summary()["train_loss"] == pytest.approx(
        (20 * negative_loss + link_loss) / 21, rel=0.03
    )


def test_edge_task_has_the_losses_of_pytorch(run_job):
    relation = ("sensor", "on", "road")
    data = typed_graphs.make_typed_graph(14)
    store = data[relation]
    store.edge_label = torch.randn(store.num_edges, generator=torch.Generator().manual_seed(0))
    store.train_mask = torch.ones(store.num_edges, dtype=torch.bool)
    dataset = halograph.prepare_pyg_data(data, "dataset", task="regression", undirected=True, quiet=True)
    data = typed_graphs.add_reverse_edges(data)
    module = typed_graphs.HeteroConvNetwork(data, out_channels=5)
    model = halograph.export_model(module, data, "model", target=relation)

    run = run_job(
        dataset.directory,
        "--model",
        model,
        "--decoder=dot",
        "--steps",
        STEP_COUNT,
        *ADAM_FLAGS,
        worker_count=3,
    )

    optimizer, expected = torch.optim.Adam(module.parameters(), lr=0.01), []
    for _ in range(STEP_COUNT):
        optimizer.zero_grad()
        rows = module(data.x_dict, data.edge_index_dict)
        scores = (rows["sensor"][store.edge_index[0]] * rows["road"][store.edge_index[1]]).sum(dim=1)
        loss = torch.nn.functional.mse_loss(scores, store.edge_label)
        loss.backward()
        optimizer.step()
        expected.append(loss.item())
    np.testing.assert_allclose(read_losses(run), expected, rtol=0, atol=1e-5)


def test_forecast_equals_that_of_pytorch(run_job):
    data = typed_graphs.make_typed_graph(15)
    store, sensor_rows = data["sensor"], np.arange(3, 30, 2)
    store.series = np.random.default_rng(0).normal(size=(60, len(sensor_rows))).astype(np.float32)
    store.timestamps, store.series_node_index = 300 * np.arange(60) + 1_700_000_000, sensor_rows
    dataset = halograph.prepare_pyg_data(data, "dataset", target="sensor", undirected=True, quiet=True)
    options = {"window": 4, "horizon": 2, "batch_size": 2, "hidden": 8, "steps": 3, "standardize": "off"}

    results = halograph.train_model(dataset, "run", workers=3, quiet=True, **options)

    first_step = (results.read_forecast_times()[0].astype("datetime64[s]").astype(int) - 1_700_000_000) // 300
    window = torch.zeros(store.num_nodes, 8)
    window[sensor_rows] = torch.tensor(
        np.hstack([store.series[first_step - 4 : first_step].T, np.ones((len(sensor_rows), 4))])
    ).float()
    data = typed_graphs.add_reverse_edges(data)
    expected = results.load_model()(
        data.x_dict | {"sensor": torch.hstack([store.x, window])}, data.edge_index_dict
    )
    np.testing.assert_allclose(
        results.read_predictions()[:, 0, :, 0], expected["sensor"][sensor_rows].detach(), atol=1e-5
    )
    assert results.read_sensor_ids() == list(map(str, sensor_rows))

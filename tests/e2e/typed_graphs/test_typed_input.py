"""The inputs of typed graphs, their results, and what they refuse."""

import csv
import json
import re
from pathlib import Path

import halograph
import numpy as np
import pytest

torch = pytest.importorskip("torch")
typed_graphs = pytest.importorskip("e2e_support.typed_graphs")

pytestmark = pytest.mark.usefixtures("python_package_environment")

DATA = typed_graphs.make_typed_graph(0, "sensor")
ON_ROAD = ("sensor", "on", "road")


def prepare_tables(tables, output_directory="dataset", **options):
    directory = typed_graphs.write_tables(tables, Path(f"{output_directory}-input"))
    options = {"label_columns": "sensor:state", "undirected": True} | options
    return halograph.prepare_files(directory, output_directory, quiet=True, **options)


def read_checksum(dataset):
    return json.loads((dataset.directory / "dataset.json").read_text())["checksum"]


def test_tables_parquet_and_hetero_data_give_one_dataset():
    pyarrow = pytest.importorskip("pyarrow")
    tables = typed_graphs.list_tables(DATA)
    node_ids = {name: tables[name]["id"] for name in DATA.node_types}
    expected = halograph.prepare_pyg_data(DATA, "from-data", node_ids=node_ids, undirected=True, quiet=True)
    # Columns that are named after the types select the endpoints in either order.
    tables[ON_ROAD] = {"road_id": tables[ON_ROAD]["destination"], "sensor_id": tables[ON_ROAD]["source"]}

    from_tables = prepare_tables(tables)
    from_parquet = halograph.prepare_parquet(
        "from-parquet",
        nodes={name: pyarrow.table(tables[name]) for name in DATA.node_types},
        edges={key: pyarrow.table(tables[key]) for key in DATA.edge_types},
        label_columns="sensor:state",
        undirected=True,
        quiet=True,
    )

    assert read_checksum(from_tables) == read_checksum(from_parquet) == read_checksum(expected)
    undirected = typed_graphs.add_reverse_edges(DATA)
    assert {
        (entry["source"], entry["name"], entry["destination"]): entry["edge_count"]
        for entry in expected.schema["relations"]
    } == {key: store.num_edges for key, store in undirected.edge_items()}
    stored_bytes = sum(path.stat().st_size for path in expected.directory.glob("type_features_*.bin"))
    assert stored_bytes == 4 * sum(x.numel() for x in DATA.x_dict.values())


def test_undirected_adds_nothing_to_a_graph_with_its_reverse_relations():
    undirected = typed_graphs.add_reverse_edges(DATA)

    first = halograph.prepare_pyg_data(DATA, "first", undirected=True, quiet=True)
    second = halograph.prepare_pyg_data(undirected, "second", undirected=True, quiet=True)

    assert first.schema == second.schema


def test_predict_repeats_the_categories_of_each_type_and_names_each_row(run_job):
    tables = typed_graphs.list_tables(DATA)
    for name, categories in [("road", ["main", "side", "ramp"]), ("lane", ["bus", "car"])]:
        tables[name]["kind"] = [categories[row % len(categories)] for row in range(DATA[name].num_nodes)]
    tables["road"]["x3"][5] = ""
    dataset = prepare_tables(tables, categorical_columns=["road:kind", "lane:kind"])
    run = halograph.Results(
        run_job(dataset.directory, "--steps=5", "--hidden=8", "--embeddings", worker_count=2).path
    )
    # Text IDs keep the order of their table.
    tables["sensor"] = {
        name: column[::-1] for name, column in tables["sensor"].items() if name not in ("state", "split")
    }
    other_input = typed_graphs.write_tables(tables, Path("other"))

    results = halograph.predict_nodes(run, other_input, "predictions", scores=True, quiet=True)

    np.testing.assert_allclose(results.read_scores()[::-1], run.read_scores(), atol=1e-5)
    assert results.read_node_ids() == tables["sensor"]["id"] == run.read_node_ids()[::-1]
    assert run.read_embeddings().shape == (DATA["sensor"].num_nodes, 8)
    with (results.directory / "predictions.csv").open() as file:
        rows = list(csv.DictReader(file))
    assert rows == [
        {"node_type": "sensor", "node_id": node_id, "prediction": str(prediction)}
        for node_id, prediction in results.read_predictions_by_id().items()
    ]
    results.write_parquet("predictions.parquet")
    table = pytest.importorskip("pyarrow.parquet").read_table("predictions.parquet").to_pydict()
    assert (table["node_type"], table["node_id"]) == (results.read_node_types(), results.read_node_ids())

    del tables["lane", "of", "road"]
    with pytest.raises(halograph.HalographError, match=r"the model has the relations .*lane__of__road"):
        halograph.predict_nodes(run, typed_graphs.write_tables(tables, Path("third")), "refused", quiet=True)


def test_held_out_links_are_in_no_relation_and_pairs_are_scored_by_id(run_job):
    tables = typed_graphs.list_tables(DATA)
    links = tables[ON_ROAD]
    tables["road", "has", "sensor"] = {"source": links["destination"], "destination": links["source"]}
    dataset = prepare_tables(tables, label_columns=None, task="link-prediction", target=ON_ROAD)
    run = halograph.Results(run_job(dataset.directory, "--steps=2", "--hidden=8", worker_count=2).path)
    typed_graphs.write_tables(
        {"pairs": {"road": links["destination"][:5], "sensor": links["source"][:5]}}, Path("new")
    )

    results = halograph.predict_nodes(
        run, "dataset-input", "predictions", pairs="new/nodes/pairs.csv", quiet=True
    )

    edge_counts = {entry["name"]: entry["edge_count"] for entry in dataset.schema["relations"]}
    assert edge_counts["on"] == edge_counts["rev_on"] == edge_counts["has"] < len(links["source"])
    assert results.read_pair_ids() == list(zip(links["source"][:5], links["destination"][:5], strict=True))


@pytest.mark.parametrize(
    ("changes", "options", "message"),
    [
        ({("sensor", "at", "town"): {"source": ["s001"], "destination": [1]}}, {}, "has the node type town"),
        (
            {ON_ROAD: {"source": ["s001"], "destination": [11]}},
            {},
            "is an unknown node ID: it is not in .*road.csv",
        ),
        ({("lane", "of", "road"): {"road_number": [10], "lane_number": [13]}}, {}, "but not by their names"),
        ({"my-type": {"id": [1]}}, {}, "expected TYPE.csv"),
        ({}, {"label_columns": "state"}, "expected KEY:COLUMN with one of the keys city, lane, road, sensor"),
        ({}, {"label_columns": ["sensor:state", "road:x0"]}, "labels of both sensor and road"),
        ({}, {"label_columns": None}, "0 of the node types .* have recognized targets"),
        ({}, {"label_columns": None, "task": "link-prediction"}, "expected one of the relations"),
        ({}, {"edge_feature_columns": "3"}, "does not support --edge-feature-columns"),
    ],
)
def test_bad_input_is_refused_with_its_cause(changes, options, message):
    with pytest.raises(halograph.InputError, match=message):
        prepare_tables(typed_graphs.list_tables(DATA) | changes, **options)


def test_index_beyond_its_type_is_refused():
    data = DATA.clone()
    data["road", "in", "city"].edge_index[1, 7] = 2

    with pytest.raises(halograph.InputError, match="edge 7 has the node 2, but the type city has 2 nodes"):
        halograph.prepare_pyg_data(data, "dataset", quiet=True)


def test_unsupported_jobs_are_refused():
    directed = halograph.prepare_pyg_data(DATA, "directed", quiet=True)
    dataset = halograph.prepare_pyg_data(DATA, "dataset", undirected=True, quiet=True)
    undirected = typed_graphs.add_reverse_edges(DATA)
    model = halograph.export_model(
        typed_graphs.ConvertedNetwork(undirected), undirected, "model", target="road"
    )

    for graph, options, message in [
        (directed, {}, "no relation leads to the node type sensor"),
        (dataset, {"model": "gcn"}, "a typed graph does not support model gcn"),
        (dataset, {"optimizer": "whitened"}, "whitened does not support a typed graph"),
        (dataset, {"batch_size": 4}, "a typed graph supports it only in a forecast"),
        (dataset, {"precision": "mixed"}, "precision mixed supports only"),
        (dataset, {"model": model}, "the model has the target road, but the graph has sensor"),
    ]:
        with pytest.raises(halograph.HalographError, match=re.escape(message)):
            halograph.train_model(graph, "run", workers=1, quiet=True, **options)
    with pytest.raises(halograph.InputError, match="no typed dataset can be derived"):
        halograph.prepare_files(dataset, "derived", redraw_split=True)


def test_self_loops_between_two_types_are_refused():
    class Network(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.conv = typed_graphs.nn.GATConv((3, 18), 2)

        def forward(self, x_dict, edge_index_dict):
            return self.conv((x_dict["sensor"], x_dict["road"]), edge_index_dict[ON_ROAD])

    with pytest.raises(halograph.UnsupportedModelError, match="add_self_loops=False"):
        halograph.export_model(Network(), DATA, "model", target="road")

"""Graphs whose edges join two kinds of nodes: their IDs, and the negatives of link prediction."""

import numpy as np
import pytest
from e2e_support import run_halograph, train_graph
from e2e_support.dataset_reader import read_pairs
from e2e_support.importing import import_graph, read_refusal, run_prepare
from e2e_support.tables import write_rows

LINKS = "--task=link-prediction"
USER_COUNT, ITEM_COUNT, ISOLATED_COUNT = 900, 150, 200
NODE_COUNT = USER_COUNT + ITEM_COUNT + ISOLATED_COUNT
# The kinds are interleaved among the nodes.
USERS, ITEMS, _ = np.split(np.random.default_rng(0).permutation(NODE_COUNT), [USER_COUNT, -ISOLATED_COUNT])


def draw_interactions(seed=1):
    """Uniformly random [E, 2] of a user's and an item's number, each from 0."""
    random = np.random.default_rng(seed)
    users = np.repeat(np.arange(USER_COUNT), 8)
    return random.permutation(
        np.unique(np.column_stack([users, random.integers(ITEM_COUNT, size=len(users))]), axis=0)
    )


def draw_links(seed=1):
    users, items = draw_interactions(seed).T
    return np.column_stack([USERS[users], ITEMS[items]])


def write_layout(directory, **arrays):
    (directory / "input").mkdir()
    kinds = np.column_stack([np.isin(np.arange(NODE_COUNT), nodes) for nodes in (USERS, ITEMS)])
    for name, array in {"features": kinds, **arrays}.items():
        np.save(directory / "input" / f"{name}.npy", array)
    return directory / "input"


def assert_negatives_resemble_links(dataset):
    pairs = read_pairs(dataset)
    is_negative = pairs.labels[:, 0] == 0
    assert is_negative.sum() > 500
    assert (np.isin(pairs.index, USERS).sum(0) == 1)[is_negative].all()
    assert (np.isin(pairs.index, ITEMS).sum(0) == 1)[is_negative].all()
    starts_at_user = np.isin(pairs.index[0], USERS)
    assert starts_at_user[is_negative].mean() == pytest.approx(starts_at_user[~is_negative].mean(), abs=0.06)


@pytest.mark.parametrize(
    ("arrange_edges", "flags"),
    [
        pytest.param(lambda links: links, [], id="directed"),
        pytest.param(lambda links: links[:, ::-1], [], id="reversed"),
        pytest.param(lambda links: links, ["--undirected"], id="undirected"),
        pytest.param(lambda links: np.vstack([links, links[:, ::-1]]), [], id="symmetric"),
        pytest.param(lambda links: np.sort(links), [], id="lower_node_first"),
        pytest.param(lambda links: np.vstack([links[:6000], links[6000:, ::-1]]), [], id="mostly_directed"),
        pytest.param(lambda links: np.vstack([links, links[:50, [0, 0]]]), [], id="self_loops"),
    ],
)
def test_negatives_join_the_two_sides_in_the_direction_of_the_links(arrange_edges, flags, tmp_path):
    run_prepare(write_layout(tmp_path, edge_index=arrange_edges(draw_links())), LINKS, *flags)
    assert_negatives_resemble_links(tmp_path / "dataset")


@pytest.mark.parametrize("is_derived", [False, True])
def test_links_may_be_bipartite_beside_other_edges(is_derived, tmp_path):
    friendships = np.random.default_rng(2).choice(USERS, (4000, 2))
    layout = write_layout(tmp_path, edge_index=friendships)
    if is_derived:
        run_prepare(layout)
    pairs = write_rows(tmp_path / "pairs.csv", "source,target,label", [(*link, 1) for link in draw_links()])
    run_prepare(tmp_path / "dataset" if is_derived else layout, LINKS, "--pairs", pairs)
    assert_negatives_resemble_links(tmp_path / "dataset")


def test_separate_components_are_oriented_by_their_directions(tmp_path):
    stars = np.column_stack([USERS, np.resize(ITEMS, USER_COUNT)])
    run_prepare(write_layout(tmp_path, edge_index=stars), LINKS)
    pairs = read_pairs(tmp_path / "dataset")
    assert np.isin(pairs.index[0], USERS).all()
    assert np.isin(pairs.index[1], ITEMS).all()


def test_one_odd_cycle_gives_negatives_among_all_nodes(tmp_path):
    links = draw_links()
    neighbors = links[links[:, 1] == ITEMS[0], 0]
    assert "bipartite" not in run_prepare(write_layout(tmp_path, edge_index=[*links, neighbors[:2]]), LINKS)
    assert not (tmp_path / "dataset/node_sides.bin").exists()


def test_given_negatives_within_one_side_are_reported(tmp_path):
    links, negatives = draw_links(), np.random.default_rng(3).choice(USERS, (1000, 2))
    labels = np.repeat([1, 0], [len(links), len(negatives)])
    layout = write_layout(tmp_path, edge_index=np.vstack([links, negatives]), edge_labels=labels)
    assert "1000 of the input's 1000 negatives lie within one side" in run_prepare(layout, LINKS)


def test_random_interactions_score_no_better_than_chance_in_any_split(tmp_path):
    layout = write_layout(tmp_path, edge_index=draw_links())
    run = train_graph(layout, tmp_path / "run", 3, LINKS, "--undirected", "--hidden=8", "--steps=20")
    summary = run.read_summary()
    assert max(summary[f"{split}_roc_auc"] for split in ("train", "validation", "test")) < 0.6


def measure_test_roc_auc(layout, directory):
    run = train_graph(layout, directory / "run", 1, LINKS, "--undirected", "--hidden=8", "--steps=20")
    return run.read_summary()["test_roc_auc"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one odd cycle gives uniform negatives")
def test_random_interactions_with_one_link_within_a_side_score_no_better_than_chance(tmp_path):
    layout = write_layout(tmp_path, edge_index=[*draw_links(), USERS[:2]])
    assert measure_test_roc_auc(layout, tmp_path) < 0.6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="given negatives only get a warning")
def test_random_interactions_with_uniform_given_negatives_score_no_better_than_chance(tmp_path):
    links = draw_links()
    negatives = np.random.default_rng(4).choice(np.append(USERS, ITEMS), links.shape)
    negatives = np.array(sorted(set(map(tuple, np.sort(negatives))) - set(map(tuple, np.sort(links)))))
    negatives = negatives[negatives[:, 0] != negatives[:, 1]]
    labels = np.repeat([1, 0], [len(links), len(negatives)])
    layout = write_layout(tmp_path, edge_index=np.vstack([links, negatives]), edge_labels=labels)
    assert measure_test_roc_auc(layout, tmp_path) < 0.6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the names do not show two kinds of nodes")
def test_separately_numbered_ids_below_default_names_are_not_merged(tmp_path):
    path = write_rows(tmp_path / "edges.csv", "source,target", draw_interactions())
    assert import_graph(path, LINKS).manifest["node_count"] == USER_COUNT + ITEM_COUNT


@pytest.mark.parametrize(
    ("header", "flags"),
    [
        ("customer,product", []),
        ("uid,iid", [LINKS]),
        ("source_user,target_item", []),
        ("from_customer_id,to_product_id", [LINKS]),
        ("Author ID,Paper ID", ["--text-ids", "--header=edges"]),
        ("userId,movieId,rating", ["--source-column=userId", "--destination-column=movieId"]),
    ],
)
def test_columns_that_may_number_two_kinds_of_nodes_need_a_decision(header, flags, tmp_path):
    rows = np.column_stack([draw_interactions(), np.ones(len(draw_interactions()), int)])[
        :, : header.count(",") + 1
    ]
    path = write_rows(tmp_path / "edges.csv", header, rows)
    assert "pass --shared-ids if equal IDs are the same node" in read_refusal(path, *flags)
    assert import_graph(path, *flags, "--shared-ids").manifest["node_count"] == USER_COUNT
    rows[:, 1] += USER_COUNT
    write_rows(path, header, rows)
    assert import_graph(path, *flags).manifest["node_count"] == USER_COUNT + ITEM_COUNT


@pytest.mark.parametrize(
    "header",
    [
        "src_ip,dst_ip",
        "ip_src_addr,ip_dst_addr",
        "start_store,end_store_id",
        "nameOrig,nameDest",
        "origin_zone,destination_zone",
        "protein1,protein2",
        "node_a,node_b",
        "citing,cited",
        "upstream,downstream",
    ],
)
def test_names_of_one_kind_of_node_need_no_flag(header, tmp_path):
    path = write_rows(tmp_path / "edges.csv", header, draw_interactions())
    assert import_graph(path).manifest["node_count"] == USER_COUNT


def test_data_frame_of_two_kinds_of_nodes_needs_a_decision(python_package_environment):
    pandas = pytest.importorskip("pandas")
    pytest.importorskip("pyarrow")
    halograph = pytest.importorskip("halograph")
    edges = pandas.DataFrame(draw_interactions(), columns=["user", "song"])
    arguments = {"edges": edges, "source_column": "user", "destination_column": "song"}
    with pytest.raises(halograph.InputError, match="shared-ids"):
        halograph.prepare_parquet("dataset", **arguments)
    assert halograph.prepare_parquet("dataset", **arguments, shared_ids=True).node_count == USER_COUNT


@pytest.mark.parametrize(
    ("item_offset", "flags", "exit_status"), [(0, ["--shared-ids"], 0), (USER_COUNT, [], 1)]
)
def test_predict_repeats_only_a_decision_that_training_needed(item_offset, flags, exit_status, tmp_path):
    path = write_rows(tmp_path / "edges.csv", "user,item", np.add(draw_interactions(), [0, item_offset]))
    run = train_graph(path, tmp_path / "run", 1, LINKS, "--hidden=4", "--steps=1", *flags)
    write_rows(path, "user,item", draw_interactions(seed=2))
    result = run_halograph(
        "predict", run.path, path, "--output", tmp_path / "scored", exit_status=exit_status
    )
    assert ("--shared-ids" in result.stderr) == (exit_status == 1)

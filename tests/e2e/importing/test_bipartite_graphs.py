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


def add_one_sided_links(links, user_link_count, item_link_count, seed=5):
    random = np.random.default_rng(seed)
    added = [random.choice(USERS, (user_link_count, 2)), random.choice(ITEMS, (item_link_count, 2))]
    return random.permutation(np.vstack([links, *added]))


@pytest.mark.parametrize("seed", range(6))
def test_negatives_lie_within_each_side_as_often_as_the_links(seed, tmp_path):
    counts = [(1, 0), (0, 3), (40, 40), (300, 0), (0, 500), (500, 200)][seed]
    links = add_one_sided_links(draw_links(seed), *counts, seed)
    links = [links, np.sort(links), np.vstack([links, links[:, ::-1]])][seed % 3]

    assert "bipartite except for" in run_prepare(write_layout(tmp_path, edge_index=links), LINKS)

    pairs = read_pairs(tmp_path / "dataset")
    is_negative, user_counts = pairs.labels[:, 0] == 0, np.isin(pairs.index, USERS).sum(0)
    assert np.isin(pairs.index, np.append(USERS, ITEMS)).all()
    for user_count in range(3):
        is_selected = user_counts == user_count
        assert is_selected[is_negative].mean() == pytest.approx(is_selected[~is_negative].mean(), abs=0.03)


def test_each_component_gets_its_sides_whatever_the_order_of_the_links(tmp_path):
    first, second = (add_one_sided_links(draw_links(seed), 30, 30) for seed in (1, 2))
    links = np.vstack([first, second + NODE_COUNT])
    sides = []
    for rows in (links, links[::-1]):
        message = run_prepare(write_rows(tmp_path / "edges.csv", "source,target", rows), LINKS)
        assert f"sides of {2 * USER_COUNT} and {2 * ITEM_COUNT} nodes" in message
        sides.append((tmp_path / "dataset/node_sides.bin").read_bytes())
    assert sides[0] == sides[1]


@pytest.mark.parametrize("mean_degree", [2, 2.5, 4, 20])
def test_random_graph_has_no_sides(mean_degree, tmp_path):
    edges = np.random.default_rng(6).integers(NODE_COUNT, size=(int(mean_degree * NODE_COUNT / 2), 2))
    assert "bipartite" not in run_prepare(write_layout(tmp_path, edge_index=edges), LINKS)
    assert not (tmp_path / "dataset/node_sides.bin").exists()


def write_uniform_negatives(directory, links):
    negatives = np.random.default_rng(4).choice(np.append(USERS, ITEMS), links.shape)
    negatives = np.array(sorted(set(map(tuple, np.sort(negatives))) - set(map(tuple, np.sort(links)))))
    labels = np.repeat([1, 0], [len(links), len(negatives)])
    return write_layout(directory, edge_index=np.vstack([links, negatives]), edge_labels=labels)


@pytest.mark.parametrize("one_sided_count", [0, 50])
def test_given_negatives_within_one_side_need_a_decision(one_sided_count, tmp_path):
    layout = write_uniform_negatives(tmp_path, add_one_sided_links(draw_links(), one_sided_count, 0))
    message = read_refusal(layout, LINKS)
    assert "negatives lie within one side" in message
    assert "pass --uniform-negatives" in message
    run_prepare(layout, LINKS, "--uniform-negatives")
    assert not (tmp_path / "dataset/node_sides.bin").exists()


def test_given_negatives_that_resemble_the_links_need_no_flag(tmp_path):
    links, negatives = (add_one_sided_links(draw_links(seed), 700, 0, seed) for seed in (1, 2))
    labels = np.repeat([1, 0], [len(links), len(negatives)])
    layout = write_layout(tmp_path, edge_index=np.vstack([links, negatives]), edge_labels=labels)
    assert "bipartite except for" in run_prepare(layout, LINKS)


def test_predict_reports_no_metrics_for_negatives_within_one_side(tmp_path):
    links = draw_links()
    layout = write_layout(tmp_path, edge_index=links[:6000])
    run = train_graph(layout, tmp_path / "run", 1, LINKS, "--hidden=4", "--steps=1")
    rows = [*((*link, 1) for link in links[6000:]), *((*pair, 0) for pair in USERS.reshape(-1, 2))]
    pairs = write_rows(tmp_path / "pairs.csv", "source,target,label", rows)
    arguments = ("predict", run.path, layout, "--pairs", pairs, "--edge-label-columns=label")

    for name, flags in {"default": [], "uniform": ["--uniform-negatives"]}.items():
        result = run_halograph(*arguments, *flags, "--output", tmp_path / name)
        assert ("no metrics are reported" in result.stderr) == (name == "default")
        assert ('_roc_auc":' in (tmp_path / name / "summary.json").read_text()) == (name == "uniform")


def test_random_interactions_score_no_better_than_chance_in_any_split(tmp_path):
    layout = write_layout(tmp_path, edge_index=draw_links())
    run = train_graph(layout, tmp_path / "run", 3, LINKS, "--undirected", "--hidden=8", "--steps=20")
    summary = run.read_summary()
    assert max(summary[f"{split}_roc_auc"] for split in ("train", "validation", "test")) < 0.6


@pytest.mark.parametrize("one_sided_count", [1, 600])
def test_random_interactions_with_links_within_a_side_score_no_better_than_chance(one_sided_count, tmp_path):
    layout = write_layout(tmp_path, edge_index=add_one_sided_links(draw_links(), one_sided_count, 0))
    run = train_graph(layout, tmp_path / "run", 2, LINKS, "--undirected", "--hidden=8", "--steps=20")
    assert run.read_summary()["test_roc_auc"] < 0.6


@pytest.mark.parametrize("form", ["source,target", "row,col", "no header", "from 1", "array", "archive"])
def test_separately_numbered_ids_need_a_decision_whatever_their_names(form, tmp_path):
    def write_input(rows):
        if form == "archive":
            np.savez(tmp_path / "graph.npz", edge_index=rows.T, x=np.ones((USER_COUNT + ITEM_COUNT, 1)))
            return tmp_path / "graph.npz"
        if form == "array":
            np.save(tmp_path / "input/edge_index.npy", rows.T)
            return tmp_path / "input"
        header = form if "," in form else ""
        np.savetxt(tmp_path / "edges.csv", rows + (form == "from 1"), "%d", ",", header=header, comments="")
        return tmp_path / "edges.csv"

    write_layout(tmp_path, features=np.ones((USER_COUNT + ITEM_COUNT, 1)))
    message = read_refusal(write_input(draw_interactions()), LINKS)
    assert f"the sources are the first {USER_COUNT} of the" in message
    assert "pass --shared-ids if equal IDs are the same node" in message
    run_prepare(write_input(draw_interactions()), LINKS, "--shared-ids")
    stored = import_graph(write_input(np.add(draw_interactions(), [0, USER_COUNT])), LINKS)
    assert stored.manifest["node_count"] == USER_COUNT + ITEM_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md: the IDs are merged")
@pytest.mark.parametrize("header", ["source,target", ""])
@pytest.mark.parametrize(("item_count", "item_id_stride"), [(850, 1), (150, 3)], ids=["similar", "sparse"])
def test_similar_or_sparse_numberings_are_not_merged(header, item_count, item_id_stride, tmp_path):
    rows = np.random.default_rng(8).integers([USER_COUNT, item_count], size=(8 * USER_COUNT, 2))
    np.savetxt(tmp_path / "edges.csv", rows * [1, item_id_stride], "%d", ",", header=header, comments="")
    assert "--shared-ids" in read_refusal(tmp_path / "edges.csv", LINKS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md: the crawl is refused")
def test_partial_crawl_needs_no_flag(tmp_path):
    """Nodes are numbered in the order of their discovery, and only the first 300 have out-edges."""
    random = np.random.default_rng(9)
    node_ids, rows = {0: 0}, []
    for source in range(300):
        destinations = {node_ids.setdefault(page, len(node_ids)) for page in random.integers(5000, size=6)}
        rows += [(source, destination) for destination in sorted(destinations - {source})]
    run_prepare(write_rows(tmp_path / "edges.csv", "FromNodeId,ToNodeId", rows))


def draw_ordinary_edges(form="random"):
    edges = np.random.default_rng(7).integers(USER_COUNT, size=(8 * USER_COUNT, 2))
    simple_edges = edges[edges[:, 0] != edges[:, 1]]
    children = np.arange(1, USER_COUNT)
    return {
        "random": edges,
        "symmetric": np.vstack([edges, edges[:, ::-1]]),
        "first rows of a sorted list": np.unique(simple_edges, axis=0)[:5000],
        "tree": np.column_stack([children // 3, children]),
        "hubs first": np.array([edge for edge in draw_interactions() if edge[0] != edge[1]]),
    }[form]


@pytest.mark.parametrize("form", ["random", "first rows of a sorted list", "tree", "hubs first"])
def test_one_kind_of_node_needs_no_flag_although_its_ranges_differ(form, tmp_path):
    run_prepare(write_rows(tmp_path / "edges.csv", "source,target", draw_ordinary_edges(form)))


def test_symmetric_list_needs_no_flag_whatever_its_names(tmp_path):
    run_prepare(write_rows(tmp_path / "edges.csv", "gene,regulator", draw_ordinary_edges("symmetric")))
    assert "--shared-ids" in read_refusal(
        write_rows(tmp_path / "edges.csv", "user,item", draw_ordinary_edges())
    )


@pytest.mark.parametrize(
    ("header", "flags"),
    [
        ("customer,product", []),
        ("uid,iid", [LINKS]),
        ("source_user,target_item", []),
        ("sender_user,receiver_group", []),
        ("item_id,parent_category_id", []),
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
        "user,friend",
        "user_id,follower_id",
        "payer,payee",
        "trustor_id,trustee_id",
        "row,col",
        "init_node,term_node",
        "employee_id,manager_employee_id",
        "id,parent_id",
        "parent_part,child_part",
        "sender_account,receiver_account",
        "account_of_sender,account_of_recipient",
        "pickup_zone,dropoff_zone",
        "departure_airport,arrival_airport",
    ],
)
def test_names_of_one_kind_of_node_need_no_flag(header, tmp_path):
    path = write_rows(tmp_path / "edges.csv", header, draw_ordinary_edges())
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

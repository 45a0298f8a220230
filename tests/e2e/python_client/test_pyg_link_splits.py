"""The targets of edges and links in PyTorch Geometric objects."""

import halograph
import numpy as np
import pytest
from e2e_support.dataset_reader import read_pairs
from e2e_support.pairs import EDGE_COUNT, EDGES, FEATURES, NODE_COUNT
from numpy.testing import assert_array_equal

torch = pytest.importorskip("torch")
geometric = pytest.importorskip("torch_geometric")

pytestmark = pytest.mark.usefixtures("python_package_environment")

# No edge has a reverse, and none is a self-loop.
LINKS = torch.tensor(EDGES[:, EDGES[0] < EDGES[1]])
ROWS = torch.arange(LINKS.shape[1])


def make_data(**attributes):
    return geometric.data.Data(x=torch.tensor(FEATURES), edge_index=LINKS, **attributes)


def split_links(data, **options):
    geometric.seed_everything(0)
    return geometric.transforms.RandomLinkSplit(**{"num_val": 0.2, "num_test": 0.2} | options)(data)


def prepare_pairs(data, **options):
    return read_pairs(halograph.prepare_pyg_data(data, "dataset", overwrite=True, **options).directory)


@pytest.mark.parametrize("attributes", [{}, {"y": torch.zeros(NODE_COUNT, dtype=torch.long)}])
def test_masks_and_weights_of_edges_apply_to_link_prediction(attributes):
    masks = {f"{name}_mask": index == ROWS % 3 for index, name in enumerate(["train", "val", "test"])}
    pairs = prepare_pairs(make_data(**masks, **attributes, sample_weight=1.0 + ROWS), task="link-prediction")
    assert_array_equal(pairs.splits[: len(ROWS)], ROWS % 3 + 1)
    assert_array_equal(pairs.sample_weights[: len(ROWS)], 1.0 + ROWS)


def test_targets_of_nodes_do_not_apply_to_link_prediction():
    nodes = torch.arange(NODE_COUNT)
    data = make_data(y=nodes % 2, train_mask=nodes < 100, sample_weight=1.0 + nodes)
    assert_array_equal(
        prepare_pairs(data, task="link-prediction").splits,
        prepare_pairs(make_data(), task="link-prediction").splits,
    )


@pytest.mark.parametrize(
    "options", [{}, {"split_labels": True}, {"num_val": 0.0}, {"disjoint_train_ratio": 0.3}]
)
@pytest.mark.parametrize("labels", [ROWS % 3, ROWS % 2, 1 + ROWS % 3])
def test_classes_that_are_shifted_only_outside_training_are_refused(labels, options):
    with pytest.raises(halograph.InputError, match="add_negative_train_samples=True"):
        prepare_pairs(split_links(make_data(edge_label=labels), add_negative_train_samples=False, **options))
    pairs = prepare_pairs(split_links(make_data(edge_label=labels), **options))
    assert pairs.labels.max() == labels.max() + 1


@pytest.mark.parametrize("options", [{}, {"disjoint_train_ratio": 0.3}])
def test_two_classes_of_edges_are_no_links(options):
    pairs = prepare_pairs(split_links(make_data(edge_label=ROWS % 2), neg_sampling_ratio=0, **options))
    assert not pairs.graph.manifest.get("is_link_prediction")
    links = prepare_pairs(split_links(make_data(), add_negative_train_samples=False, **options))
    assert links.graph.manifest["is_link_prediction"]


def test_prefix_of_pairs_without_labels_gives_their_label():
    splits = split_links(make_data(), split_labels=True)
    expected = prepare_pairs(splits).labels
    for data in splits:
        del data.pos_edge_label, data.neg_edge_label
    assert_array_equal(prepare_pairs(splits).labels, expected)


def test_labels_of_only_some_objects_are_refused():
    splits = split_links(make_data())
    del splits[1].edge_label
    with pytest.raises(halograph.InputError, match=r"data\[1\].edge_label is missing"):
        prepare_pairs(splits)


def test_sample_weights_must_belong_to_the_pairs():
    splits = split_links(make_data(sample_weight=1.0 + ROWS))
    with pytest.raises(halograph.InputError, match="RandomLinkSplit keeps those of the edges"):
        prepare_pairs(splits)
    for data in splits:
        data.sample_weight = 1 + data.edge_label
    pairs = prepare_pairs(splits)
    assert_array_equal(pairs.sample_weights, 1 + pairs.labels[:, 0])


def test_text_labels_of_edges_name_the_classes_beside_node_labels():
    names = np.array(["bus", "car", "tram"])[np.arange(EDGE_COUNT) % 3]
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGES, features=FEATURES, labels=np.arange(NODE_COUNT) % 3, edge_labels=names
    )
    assert dataset.label_names == ["bus", "car", "tram"]

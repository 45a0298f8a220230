"""Splits in columns, ID lists and arrays."""

import numpy as np
import pytest
from e2e_support.importing import FULL_SPLITS, SPLIT_NAMES, SPLITS, assert_graph, import_graph, read_refusal
from e2e_support.tables import EDGES, FEATURES, NODE_IDS, write_rows, write_tables

FULL_SPLIT_COLUMN = np.array(["", "train", "val", "test"])[FULL_SPLITS]


@pytest.mark.parametrize(
    "columns",
    [
        {name: (name == FULL_SPLIT_COLUMN).astype(int) for name in ("train", "val", "test")},
        {"in_train": FULL_SPLITS == 1, "Validation Set": FULL_SPLITS == 2, "is_test": FULL_SPLITS == 3},
        {"partition": FULL_SPLIT_COLUMN, "split_id": FULL_SPLITS},
        {"split": np.where(FULL_SPLITS == 3, "", FULL_SPLIT_COLUMN), "test_mask": FULL_SPLITS == 3},
    ],
    ids=["bare", "affixed", "by_values", "both"],
)
def test_split_columns_are_the_split_and_not_features(graph, columns):
    stored = import_graph(write_tables(graph, **columns))
    assert_graph(stored)
    np.testing.assert_array_equal(stored.splits, FULL_SPLITS)


def test_a_number_with_the_name_of_a_split_is_a_feature(graph):
    assert_graph(import_graph(write_tables(graph, flow=None, val=FEATURES[:, 1])))


@pytest.mark.parametrize(("splits", "first_value"), [(SPLITS, 0), (SPLITS[::-1], 1), (SPLITS, 1)])
def test_split_arrays_are_read_as_ids_or_rows_only_if_one_fits(graph, splits, first_value):
    write_tables(graph, id=NODE_IDS + 1, speed=None, flow=None)
    write_rows(graph / "edges.csv", "source,target", EDGES + 1)
    np.save(graph / "features.npy", FEATURES)
    for split in (1, 2, 3):
        np.save(graph / f"{SPLIT_NAMES[split]}_ids.npy", np.flatnonzero(splits == split) + first_value)
    if splits is SPLITS and first_value == 1:
        assert "train_ids.npy may hold node IDs or rows" in read_refusal(graph)
    else:
        np.testing.assert_array_equal(import_graph(graph).splits, splits)


def test_split_array_beside_text_splits_is_used_and_never_overwritten(graph):
    np.save(graph / "features.npy", FEATURES)
    np.save(graph / "test_ids.npy", NODE_IDS[SPLITS == 3])
    contents = (graph / "test_ids.npy").read_bytes()
    for split in (1, 2):
        write_rows(graph / f"{SPLIT_NAMES[split]}.txt", "id", NODE_IDS[split == SPLITS, None])
    stored = import_graph(graph)
    assert (graph / "test_ids.npy").read_bytes() == contents
    np.testing.assert_array_equal(stored.splits, SPLITS)
    write_tables(graph, split=SPLIT_NAMES[SPLITS])
    assert "both define the test split" in read_refusal(graph)


@pytest.mark.parametrize(
    "columns",
    [
        {"train_mask_0": SPLITS == 1, "test_mask_0": SPLITS == 3},
        {"split_id": SPLITS},
        {"traintestsplit": SPLITS == 1},
        {"myTestSet": SPLITS == 3},
        {"fold0_train": SPLITS == 1},
        {"part": np.array(["train", "eval", "test"])[NODE_IDS % 3]},
    ],
)
def test_a_column_that_may_be_a_split_is_not_replaced_by_a_random_one(graph, columns):
    write_tables(graph, **columns)
    assert f'column "{next(iter(columns))}" may be one' in read_refusal(graph)
    assert "split_seed" in import_graph(graph, "--split-column=none").manifest


def test_a_feature_with_a_split_name_inside_its_words_is_no_split(graph):
    write_tables(graph, latest_setting=NODE_IDS % 2, strain_set=NODE_IDS % 4)
    assert import_graph(graph).features.shape[1] == FEATURES.shape[1] + 2


def test_two_definitions_of_a_split_must_agree(graph, tmp_path):
    train_ids, split = NODE_IDS[SPLITS == 1], np.array(["", "train", "valid", "test"])[SPLITS]
    write_tables(graph, split=split, train_mask=SPLITS == 1)
    ids_path = write_rows(tmp_path / "ids.txt", "id", train_ids[:, None])
    np.testing.assert_array_equal(import_graph(graph, "--train-ids", ids_path).splits, SPLITS)

    for ids in (train_ids[:5], NODE_IDS[SPLITS <= 1]):
        write_rows(ids_path, "id", ids[:, None])
        assert "different train splits" in read_refusal(graph, "--train-ids", ids_path)
    splits_path = write_rows(tmp_path / "subset.csv", "id,split", [(train_ids[0], "train")])
    assert "different train splits" in read_refusal(graph, "--splits", splits_path)
    assert import_graph(graph, "--splits", splits_path, "--split-column=split").manifest["train_count"] == 1
    write_tables(graph, split=split, train_mask=train_ids[0] == NODE_IDS)
    assert "different train splits" in read_refusal(graph)


def test_split_without_labels_names_the_table_and_the_flag(graph):
    write_tables(graph, label=None, split=SPLIT_NAMES[SPLITS])
    assert "nodes.csv; select them with --label-columns" in read_refusal(graph)


def test_mask_columns_may_have_missing_values(graph):
    masks = {
        f"is_{SPLIT_NAMES[split]}": np.where(SPLITS == 0, np.nan, split == SPLITS) for split in (1, 2, 3)
    }
    np.testing.assert_array_equal(import_graph(write_tables(graph, **masks)).splits, SPLITS)

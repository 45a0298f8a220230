"""On a random graph no model can predict links, whatever form the input has."""

import json

import halograph
import numpy as np
import pandas as pd
import pytest
import torch
from e2e_support.binary import run_halograph
from torch_geometric import seed_everything
from torch_geometric.data import Data
from torch_geometric.transforms import RandomLinkSplit

pytestmark = pytest.mark.usefixtures("python_package_environment")

NODE_COUNT = 1200
LINKS = "--task=link-prediction"
SPLIT_NAMES = ["train", "valid", "test"]


class RandomGraph:
    """Each link has the lower ID first. One feature follows the ID, and the others identify the node."""

    def __init__(self, seed):
        self.generator = np.random.default_rng(seed)
        pairs = np.unique(np.sort(self.generator.integers(NODE_COUNT, size=(10_000, 2))), axis=0)
        pairs = self.generator.permutation(pairs[pairs[:, 0] != pairs[:, 1]])
        self.links, negatives = np.array_split(pairs, 2)
        self.negatives = self.generator.permuted(negatives, axis=1)
        self.features = self.generator.normal(size=(NODE_COUNT, 16)).astype(np.float32)
        self.features[:, 0] = np.linspace(-2, 2, NODE_COUNT)

    def draw_splits(self, row_count):
        return self.generator.choice(SPLIT_NAMES, row_count, p=[0.7, 0.1, 0.2])

    def make_table(self, pairs, **columns):
        return pd.DataFrame(pairs, columns=["source", "destination"]).assign(**columns)

    def make_split_table(self, pairs):
        return self.make_table(pairs, split=self.draw_splits(len(pairs)))

    def make_labeled_table(self):
        table = self.make_split_table(np.vstack([self.links, self.negatives]))
        return table.assign(label=(table.index < len(self.links)).astype(int))

    def make_node_table(self):
        return pd.DataFrame(self.features).add_prefix("x").rename_axis("id").reset_index()

    def prepare_table(self, edges, *flags, **csv_options):
        self.make_node_table().to_csv("nodes.csv", index=False)
        edges.to_csv("edges.csv", index=False, **csv_options)
        run_halograph("prepare", "edges.csv", "--nodes=nodes.csv", LINKS, *flags, "--output=dataset")

    def prepare_pairs(self):
        self.make_labeled_table().to_csv("pairs.csv", index=False)
        self.prepare_table(self.make_table(self.links), "--undirected", "--pairs=pairs.csv")

    def prepare_partly_symmetric_table(self, condition):
        """Only the rows that meet `condition` have a reverse. The negatives have the higher ID first."""
        self.negatives = np.sort(self.negatives)[:, ::-1]
        table = self.make_labeled_table()
        reverses = table.query(condition).rename(columns={"source": "destination", "destination": "source"})
        self.prepare_table(pd.concat([table, reverses]))

    def prepare_derived_dataset(self):
        pairs = self.make_labeled_table()
        pairs.to_csv("pairs.csv", index=False)
        edges = pairs.query("label == 1 and split == 'train'").iloc[:, :2]
        halograph.prepare_parquet("parent", nodes=self.make_node_table(), edges=edges, undirected=True)
        run_halograph("prepare", "parent", LINKS, "--pairs=pairs.csv", "--output=dataset")

    def prepare_archive(self, has_pairs):
        splits = self.draw_splits(len(self.links))
        arrays = {f"{name}_mask": splits == name for name in SPLIT_NAMES}
        arrays |= {"edge_label_index": self.links.T} if has_pairs else {}
        np.savez("graph.npz", edge_index=self.links.T, features=self.features, **arrays)
        run_halograph("prepare", "graph.npz", LINKS, "--undirected", "--output=dataset")

    def prepare_random_link_split(self, **options):
        seed_everything(0)
        data = Data(x=torch.tensor(self.features), edge_index=torch.tensor(add_reverses(self.links).T))
        halograph.prepare_pyg_data(RandomLinkSplit(**options)(data), "dataset", task="link-prediction")

    def add_self_loops(self):
        return np.vstack([self.links, np.arange(NODE_COUNT).repeat(2).reshape(-1, 2)])


def add_reverses(pairs):
    return np.vstack([pairs, pairs[:, ::-1]])


FORMS = {
    "edge_list": lambda graph: graph.prepare_table(graph.make_table(graph.add_self_loops()), "--undirected"),
    "split_column": lambda graph: graph.prepare_table(graph.make_split_table(graph.links), "--undirected"),
    "sample_weights": lambda graph: graph.prepare_table(
        graph.make_table(graph.links, trips=3), "--undirected", "--sample-weight-column=trips"
    ),
    "self_loops": lambda graph: graph.prepare_table(
        graph.make_split_table(graph.generator.permuted(graph.add_self_loops(), axis=1))
    ),
    "reverses_in_other_splits": lambda graph: graph.prepare_table(
        graph.make_split_table(add_reverses(graph.links)[10:])
    ),
    "label_column": lambda graph: graph.prepare_table(graph.make_labeled_table(), "--undirected"),
    "no_header": lambda graph: graph.prepare_table(
        graph.make_labeled_table().drop(columns="split"),
        "--undirected",
        "--edge-label-columns=3",
        header=False,
    ),
    "pair_table": RandomGraph.prepare_pairs,
    "derived_dataset": RandomGraph.prepare_derived_dataset,
    "edge_masks": lambda graph: graph.prepare_archive(has_pairs=False),
    "pair_masks": lambda graph: graph.prepare_archive(has_pairs=True),
    "data_frames": lambda graph: halograph.prepare_parquet(
        "dataset",
        nodes=graph.make_node_table(),
        edges=graph.make_split_table(graph.links),
        task="link-prediction",
        undirected=True,
    ),
    "undirected_random_link_split": lambda graph: graph.prepare_random_link_split(
        is_undirected=True, num_test=0.2
    ),
    "default_random_link_split": RandomGraph.prepare_random_link_split,
    "symmetric_links": lambda graph: graph.prepare_partly_symmetric_table("label == 1"),
    "symmetric_training_links": lambda graph: graph.prepare_partly_symmetric_table(
        "label == 1 and split == 'train'"
    ),
}


@pytest.mark.parametrize("form", FORMS)
def test_random_links_cannot_be_predicted(tmp_path, form):
    FORMS[form](RandomGraph(seed=list(FORMS).index(form)))
    run_halograph(
        "train", "dataset", "--workers=1", "--threads=1", "--hidden=64", "--steps=100", "--output=run"
    )
    # The standard error is below 0.02.
    assert json.loads((tmp_path / "run/summary.json").read_text())["test_roc_auc"] == pytest.approx(
        0.5, abs=0.06
    )

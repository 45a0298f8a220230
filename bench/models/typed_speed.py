"""Times a training step on typed graphs: against PyTorch Geometric, and for eight relations against one.

Usage: PYTHONPATH=python/src python -m bench.models.typed_speed [--nodes N] [--threads T] [--parts ...]

The model is GraphSAGE of two layers after to_hetero. Both sides start from the same weights, and each timed
run's first loss is checked. The peer needs libjemalloc2.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import halograph
import torch
from torch_geometric.data import HeteroData
from torch_geometric.nn import GraphSAGE, to_hetero
from torch_geometric.transforms import ToUndirected

from bench.models.captured_speed import read_peak_bytes
from bench.models.speed import describe_seconds
from bench.peers import ALLOCATOR_ENVIRONMENT

CLASS_COUNT = 16
STEP_COUNT = 6
PEER_STEP_COUNT = 3
# Each type's share of the nodes, and its features.
NODE_TYPES = {"road": (0.6, 32), "junction": (0.3, 8), "sensor": (0.09, 64), "district": (0.01, 4)}
# The edges per source.
RELATIONS = {
    ("road", "follows", "road"): 6,
    ("road", "meets", "junction"): 2,
    ("sensor", "on", "road"): 3,
    ("road", "in", "district"): 1,
}


def generate_edges(source_count: int, destination_count: int, edge_count: int) -> torch.Tensor:
    """Most edges join nearby positions. One in 50 leads to a hub. They are sorted by destination."""
    sources = torch.randint(source_count, (edge_count,))
    positions = sources.double() / source_count + 2e-4 * torch.randn(edge_count)
    positions = torch.where(torch.rand(edge_count) < 0.02, torch.rand(edge_count) ** 8, positions % 1)
    destinations, order = (positions * destination_count).long().clamp(max=destination_count - 1).sort()
    return torch.stack([sources[order], destinations])


def add_labels(data: HeteroData) -> HeteroData:
    store = data["road"]
    store.y = (store.x[:, :CLASS_COUNT] + torch.randn(store.num_nodes, CLASS_COUNT)).argmax(dim=1)
    store.train_mask = torch.rand(store.num_nodes) < 0.5
    store.val_mask = ~store.train_mask
    return data


def generate_road_graph(node_count: int) -> HeteroData:
    torch.manual_seed(0)
    data = HeteroData()
    for name, (share, feature_count) in NODE_TYPES.items():
        data[name].x = torch.randn(int(share * node_count), feature_count)
    for relation, degree in RELATIONS.items():
        source_count, destination_count = (data[name].num_nodes for name in relation[::2])
        data[relation].edge_index = generate_edges(source_count, destination_count, degree * source_count)
    return add_labels(ToUndirected()(data))


def divide_edges(node_count: int, degree: int, relation_count: int, type_count: int) -> HeteroData:
    """The same nodes and edges for all arguments, unless the types differ: node i has the type i % 2."""
    torch.manual_seed(0)
    data, names = HeteroData(), ["road", "lane"][:type_count]
    features, edges = torch.randn(node_count, 32), generate_edges(node_count, node_count, degree * node_count)
    for index, name in enumerate(names):
        data[name].x = features[index::type_count].clone()
    per_pair = relation_count // type_count**2
    keys = (edges[0] % type_count * type_count + edges[1] % type_count) * per_pair
    keys += torch.randint(per_pair, keys.shape)
    for key in range(relation_count):
        source, destination = divmod(key // per_pair, type_count)
        data[names[source], f"r{key}", names[destination]].edge_index = edges[:, keys == key] // type_count
    return add_labels(data)


def build_module(data: HeteroData, width: int) -> torch.nn.Module:
    torch.manual_seed(0)
    module: torch.nn.Module = to_hetero(GraphSAGE((-1, -1), width, 2, CLASS_COUNT), data.metadata())
    no_edges = dict.fromkeys(data.edge_types, torch.zeros(2, 0, dtype=torch.long))
    module({name: x[:1] for name, x in data.x_dict.items()}, no_edges)
    return module


def compute_loss(module: torch.nn.Module, data: HeteroData) -> torch.Tensor:
    store = data["road"]
    scores = module(data.x_dict, data.edge_index_dict)["road"]
    return torch.nn.functional.cross_entropy(scores[store.train_mask], store.y[store.train_mask])


def measure_peer(data: HeteroData, width: int) -> tuple[float, float]:
    """Returns the seconds of a step, and the first loss."""
    module = build_module(data, width)
    optimizer = torch.optim.Adam(module.parameters(), lr=0.01, fused=True)
    seconds, losses = [], []
    for _ in range(PEER_STEP_COUNT):
        start = time.perf_counter()
        optimizer.zero_grad()
        loss = compute_loss(module, data)
        torch.autograd.backward(loss)
        optimizer.step()
        seconds.append(time.perf_counter() - start)
        losses.append(loss.item())
    return min(seconds[1:]), losses[0]


class Job:
    def __init__(self, data: HeteroData, width: int, directory: Path) -> None:
        self._directory = directory
        self._dataset = halograph.prepare_pyg_data(data, directory / "dataset", quiet=True)
        self._model = halograph.export_model(build_module(data, width), data, directory / "model")

    def measure_step(self, thread_count: int, expected_loss: float) -> float:
        results = halograph.train_model(
            self._dataset,
            self._directory / "run",
            model=self._model,
            workers=1,
            threads=thread_count,
            steps=STEP_COUNT,
            evaluation_interval=STEP_COUNT,
            staleness=0,
            overwrite=True,
            quiet=True,
        )
        if not math.isclose(loss := results.read_history()[0]["loss"], expected_loss, rel_tol=1e-4):
            raise RuntimeError(f"the first loss is {loss}, expected {expected_loss}")
        return float(results.read_summary()["step_seconds_median"])


def compare_with_peer(options: argparse.Namespace, directory: Path) -> None:
    data = generate_road_graph(options.nodes)
    job, description = Job(data, options.width, directory), f"{data.num_nodes} nodes {data.num_edges} edges"
    del data
    command = [sys.executable, "-m", "bench.models.typed_speed", *sys.argv[1:], "--runs-peer"]
    seconds, peer_seconds = [], []
    for _ in range(options.rounds):
        step_seconds, loss, byte_count = json.loads(
            subprocess.check_output(command, env=os.environ | ALLOCATOR_ENVIRONMENT)
        )
        peer_seconds.append(step_seconds)
        seconds.append(job.measure_step(options.threads, loss))
    print(
        f"{description} ms: halograph {describe_seconds(seconds)} peer {describe_seconds(peer_seconds)} in "
        f"{byte_count / 1e9:.1f} GB ratio {statistics.median(peer_seconds) / statistics.median(seconds):.2f}",
        flush=True,
    )


def compare_relation_counts(options: argparse.Namespace, degree: int, directory: Path) -> None:
    """The cases have one relation, eight within one type, and eight among two types."""
    cases = [(1, 1), (8, 1), (8, 2)]
    jobs, losses = [], []
    for index, (relation_count, type_count) in enumerate(cases):
        data = divide_edges(options.relation_nodes, degree, relation_count, type_count)
        jobs.append(Job(data, options.width, directory / str(index)))
        with torch.no_grad():
            losses.append(compute_loss(build_module(data, options.width), data).item())
    seconds: list[list[float]] = [[] for _ in cases]
    for _ in range(options.rounds):
        for job, loss, samples in zip(jobs, losses, seconds, strict=True):
            samples.append(job.measure_step(options.threads, loss))
    for (relation_count, type_count), samples in zip(cases, seconds, strict=True):
        print(
            f"degree {degree} relations {relation_count} types {type_count} ms: {describe_seconds(samples)} "
            f"ratio {statistics.median(samples) / statistics.median(seconds[0]):.2f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=["peer", "relations"], default=["peer", "relations"])
    defaults = {"nodes": 5_000_000, "relation-nodes": 1_000_000, "width": 64, "threads": 1, "rounds": 3}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--degrees", nargs="+", type=int, default=[10, 50])
    parser.add_argument("--runs-peer", action="store_true", help="only measure the step in PyTorch")
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    if options.runs_peer:
        print([*measure_peer(generate_road_graph(options.nodes), options.width), read_peak_bytes()])
        return
    if "peer" in options.parts:
        with tempfile.TemporaryDirectory() as directory:
            compare_with_peer(options, Path(directory))
    for degree in options.degrees if "relations" in options.parts else []:
        with tempfile.TemporaryDirectory() as directory:
            compare_relation_counts(options, degree, Path(directory))


if __name__ == "__main__":
    main()

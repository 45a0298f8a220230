"""Mini-batch 3-layer GraphSAGE with DistDGL's neighbor sampling on GraphBolt partitions.

`partition` writes the partitions, with the first layer's exact aggregate, so only two hops are sampled.
`train` is one server or one trainer, as DGL's environment variables say. The first trainer saves running
averages of the weights, and prints one JSON line with the seconds at which it had each. Nothing evaluates
them here, so those seconds include no set-up, evaluation or checkpoint.
"""

from __future__ import annotations

import argparse
import json
import time
from pathlib import Path
from typing import Any
from unittest import mock

import dgl
import numpy as np
import torch
import torch.distributed as distributed
from safetensors.torch import save_file
from torch import Tensor, nn
from torch.nn import functional

from bench.peers.sampling_trainer import WARM_UP_STEP_COUNT, Model, apply_mean_gradients

GRAPH_NAME = "graph"
AVERAGING_RATES = (0.03, 0.08)
SNAPSHOT_INTERVAL = 10


def write_partitions(arguments: argparse.Namespace) -> None:
    """Uses the partitions and the node order of `halograph plan --output-assignment`."""
    features, labels, train_index, edges = (
        torch.from_numpy(np.load(arguments.graph / f"{name}.npy"))
        for name in ("features", "labels", "train_index", "edge_index")
    )
    order, partitions = (
        torch.from_numpy(np.load(arguments.assignment / f"{name}.npy").astype(np.int64))
        for name in ("order", "partition")
    )
    new_ids = order.argsort()
    graph = dgl.graph(tuple(new_ids[edges]), num_nodes=len(order))
    features = features[order]
    graph.ndata["inputs"] = torch.cat([features, dgl.ops.copy_u_mean(graph, features)], dim=1)
    graph.ndata["labels"] = labels[order].long()
    graph.ndata["train_mask"] = torch.zeros(len(order), dtype=torch.uint8).index_fill(
        0, new_ids[train_index], 1
    )
    # DGL has no parameter for a given assignment.
    with mock.patch("dgl.distributed.partition.metis_partition_assignment", return_value=partitions[order]):
        dgl.distributed.partition_graph(
            graph,
            GRAPH_NAME,
            int(partitions.max()) + 1,
            str(arguments.output),
            graph_formats=["csc"],
            use_graphbolt=True,
        )


def export_weights(model: Model) -> dict[str, Tensor]:
    """With the keys of PyTorch Geometric's GraphSAGE."""
    own_weight, neighbor_weight = model.first_layer.weight.chunk(2, dim=1)
    layers = [(neighbor_weight, own_weight, model.first_layer.bias)]
    convolutions: list[Any] = list(model.layers)
    layers += [(layer.fc_neigh.weight, layer.fc_self.weight, layer.fc_self.bias) for layer in convolutions]
    return {
        f"convs.{index}.{key}": tensor.detach().clone().contiguous()
        for index, tensors in enumerate(layers)
        for key, tensor in zip(("lin_l.weight", "lin_r.weight", "lin_l.bias"), tensors, strict=True)
    }


def train_model(arguments: argparse.Namespace) -> None:
    start_time = time.perf_counter()
    torch.set_num_threads(1)
    dgl.distributed.initialize(str(arguments.addresses), use_graphbolt=True)  # A server does not return.
    rank, rank_count = arguments.rank, len(arguments.addresses.read_text().splitlines())
    distributed.init_process_group(
        "gloo", f"file://{arguments.output}/rendezvous", rank=rank, world_size=rank_count
    )
    graph = dgl.distributed.DistGraph(GRAPH_NAME)
    inputs = graph.ndata["inputs"]
    train_nodes = dgl.distributed.node_split(
        graph.ndata["train_mask"], graph.get_partition_book(), force_even=False
    )
    train_labels = graph.ndata["labels"][train_nodes]
    torch.manual_seed(arguments.seed)
    model = Model(inputs.shape[1], arguments.hidden, arguments.classes)
    parameters = list(model.parameters())
    averages = {rate: nn.utils.parameters_to_vector(parameters).detach() for rate in AVERAGING_RATES}
    optimizer = torch.optim.Adam(parameters, betas=(0.9, 0.95))
    torch.manual_seed((arguments.seed + 1) * rank_count + rank)
    order = torch.randperm(len(train_nodes))
    snapshots = []
    distributed.barrier()
    training_start_time = time.perf_counter()
    for step in range(1, arguments.steps + 1):
        indices = order[(torch.arange(arguments.batch_size) + step * arguments.batch_size) % len(order)]
        nodes = train_nodes[indices]
        blocks: list[Any] = []
        for fanout in reversed(arguments.fanouts):
            blocks.insert(0, dgl.to_block(graph.sample_neighbors(nodes, fanout), nodes))
            nodes = blocks[0].srcdata[dgl.NID]
        loss = functional.cross_entropy(
            model(blocks, inputs[nodes], arguments.dropout), train_labels[indices]
        )
        factor = min(step / WARM_UP_STEP_COUNT, 1, arguments.decay_step / step)
        apply_mean_gradients(loss, optimizer, arguments.learning_rate * factor)
        weights = nn.utils.parameters_to_vector(parameters).detach()
        averages = {rate: average.lerp(weights, rate) for rate, average in averages.items()}
        if step % SNAPSHOT_INTERVAL == 0:
            snapshots.append((step, time.perf_counter() - training_start_time, averages))
    if rank == 0:
        for step, _, step_averages in snapshots:
            for rate, average in step_averages.items():
                nn.utils.vector_to_parameters(average, parameters)
                save_file(export_weights(model), arguments.output / f"{rate}-{step}.safetensors")
        series = [
            [
                {"steps": step, "seconds": seconds, "file": f"{rate}-{step}.safetensors"}
                for step, seconds, _ in snapshots
            ]
            for rate in AVERAGING_RATES
        ]
        print(
            json.dumps({"setup_seconds": training_start_time - start_time, "snapshots": series}), flush=True
        )
    distributed.barrier()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    partition = commands.add_parser("partition")
    partition.set_defaults(run_command=write_partitions)
    for name in ("graph", "assignment", "output"):
        partition.add_argument(name, type=Path)
    train = commands.add_parser("train")
    train.set_defaults(run_command=train_model)
    train.add_argument("addresses", type=Path, help="DGL's ip_config")
    train.add_argument("output", type=Path)
    train.add_argument("--rank", type=int, required=True)
    train.add_argument("--seed", type=int, default=0)
    train.add_argument("--steps", type=int, default=400)
    train.add_argument("--hidden", type=int, default=32)
    train.add_argument("--classes", type=int, default=16)
    train.add_argument("--dropout", type=float, default=0.1)
    train.add_argument("--learning-rate", type=float, default=0.07)
    train.add_argument("--decay-step", type=int, default=170, help="after which the rate falls as 1 / step")
    train.add_argument("--batch-size", type=int, default=256, help="per process")
    train.add_argument("--fanouts", type=int, nargs=2, default=[15, 40])
    arguments = parser.parse_args()
    arguments.run_command(arguments)


if __name__ == "__main__":
    main()

"""Mini-batch 3-layer GraphSAGE with DGL's neighbor sampling, on one host that holds the whole graph.

The first layer's exact aggregate is precomputed, so only two hops are sampled. One process per core samples
and trains on its own batch, and the gradients are averaged. Training ends when a sample of the validation
nodes reaches --target-accuracy, and an exact forward pass then predicts every node. It uses no network and
saves no checkpoints, and loading is not timed. Prints one JSON line.
"""

from __future__ import annotations

import argparse
import json
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import dgl
import numpy as np
import torch
import torch.distributed as distributed
from torch import Tensor, nn
from torch.nn import functional

VALIDATION_SAMPLE_SIZE = 32_000
WARM_UP_STEP_COUNT = 10


class Model(nn.Module):
    def __init__(self, input_width: int, hidden: int, class_count: int) -> None:
        super().__init__()
        self.first_layer = nn.Linear(input_width, hidden)
        self.layers = nn.ModuleList(dgl.nn.SAGEConv(hidden, width, "mean") for width in (hidden, class_count))

    def forward(self, blocks: Sequence[Any], inputs: Tensor, dropout: float) -> Tensor:
        rows: Tensor = self.first_layer(inputs)
        for layer, block in zip(self.layers, blocks, strict=True):
            rows = rows.relu_()
            if dropout:
                rows = rows * ((torch.rand_like(rows) >= dropout) / (1 - dropout))
            rows = layer(block, rows)
        return rows


@dataclass(frozen=True)
class Job:
    arguments: argparse.Namespace
    graph: Any
    inputs: Tensor  # each node's features, then the mean of its neighbors'
    labels: Tensor
    train_index: Tensor
    validation_sample: Tensor
    # Both are in shared memory, and rank 0 writes them at the end.
    weights: Tensor
    step_count: Tensor

    def make_model(self) -> Model:
        torch.manual_seed(self.arguments.seed)
        return Model(self.inputs.shape[1], self.arguments.hidden, int(self.labels.max()) + 1)


def average_over_ranks(values: Tensor) -> Tensor:
    """One hop each way, which is faster than Gloo's ring for a few thousand values."""
    rank_count = distributed.get_world_size()
    parts = [torch.empty_like(values) for _ in range(rank_count)] if distributed.get_rank() == 0 else None
    distributed.gather(values, parts)
    mean = torch.stack(parts).mean(0) if parts else values
    distributed.broadcast(mean, 0)
    return mean


def apply_mean_gradients(loss: Tensor, optimizer: torch.optim.Optimizer, learning_rate: float) -> None:
    group = optimizer.param_groups[0]
    parameters = group["params"]
    mean = average_over_ranks(nn.utils.parameters_to_vector(torch.autograd.grad(loss, parameters)))
    parts = torch.split(mean, [parameter.numel() for parameter in parameters])
    for parameter, part in zip(parameters, parts, strict=True):
        parameter.grad = part.view_as(parameter)
    group["lr"] = learning_rate
    optimizer.step()


def train_rank(rank: int, job: Job, rendezvous: str) -> None:
    arguments = job.arguments
    torch.set_num_threads(1)
    distributed.init_process_group("gloo", rendezvous, rank=rank, world_size=arguments.processes)
    deadline = time.perf_counter() + arguments.timeout
    model, averaged_model = job.make_model(), job.make_model()
    parameters = list(model.parameters())
    optimizer = torch.optim.Adam(parameters, betas=(0.9, arguments.beta2))
    rank_seed = (arguments.seed + 1) * arguments.processes + rank
    torch.manual_seed(rank_seed)
    dgl.seed(rank_seed)
    sampler = dgl.dataloading.NeighborSampler(arguments.fanouts)
    sample = job.validation_sample[rank :: arguments.processes]
    sample_nodes, _, sample_blocks = dgl.dataloading.MultiLayerFullNeighborSampler(2).sample(
        job.graph, sample
    )
    sample_inputs = job.inputs[sample_nodes]
    step_count, accuracy, late_share = 0, 0.0, 0.0
    while accuracy < arguments.target_accuracy and late_share == 0:
        for _ in range(arguments.evaluation_interval):
            seeds = torch.unique(
                job.train_index[torch.randint(len(job.train_index), (arguments.batch_size,))]
            )
            nodes, _, blocks = sampler.sample(job.graph, seeds)
            logits = model(blocks, job.inputs.index_select(0, nodes), arguments.dropout)
            step_count += 1
            factor = min(step_count / WARM_UP_STEP_COUNT, 1, arguments.decay_step / step_count)
            loss = functional.cross_entropy(logits, job.labels[seeds])
            apply_mean_gradients(loss, optimizer, arguments.learning_rate * factor)
            for average, parameter in zip(averaged_model.parameters(), parameters, strict=True):
                average.data.lerp_(parameter.data, arguments.averaging_rate)
        with torch.no_grad():
            is_correct = averaged_model(sample_blocks, sample_inputs, 0).argmax(1) == job.labels[sample]
        status = torch.tensor([is_correct.float().mean(), float(time.perf_counter() > deadline)])
        accuracy, late_share = average_over_ranks(status).tolist()
    if rank == 0:
        job.weights.copy_(nn.utils.parameters_to_vector(averaged_model.parameters()).detach())
        job.step_count.fill_(step_count)
    distributed.barrier()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("graph", type=Path, help="a directory in the NumPy layout")
    parser.add_argument("--target-accuracy", type=float, required=True)
    parser.add_argument("--order", type=Path, help="order.npy of `halograph plan --output-assignment`")
    parser.add_argument("--timeout", type=float, default=300, help="limit of the training, in seconds")
    parser.add_argument("--processes", type=int, default=16)
    parser.add_argument("--hidden", type=int, default=32)
    parser.add_argument("--dropout", type=float, default=0.1)
    parser.add_argument("--learning-rate", type=float, default=0.05)
    parser.add_argument("--decay-step", type=int, default=250, help="after which the rate falls as 1 / step")
    parser.add_argument("--beta2", type=float, default=0.95)
    parser.add_argument("--averaging-rate", type=float, default=0.025, help="of the evaluated weights")
    parser.add_argument("--evaluation-interval", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--batch-size", type=int, default=64, help="per process")
    parser.add_argument("--fanouts", type=int, nargs=2, default=[40, 40])
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    torch.set_num_threads(arguments.processes)
    torch.optim.Adam([torch.zeros(1)])  # The first optimizer imports modules for seconds; that is not timed.
    features, labels, train_index, validation_index, edges = (
        torch.from_numpy(np.load(arguments.graph / f"{name}.npy"))
        for name in ("features", "labels", "train_index", "valid_index", "edge_index")
    )
    order = (
        torch.from_numpy(np.load(arguments.order)).long() if arguments.order else torch.arange(len(labels))
    )
    new_ids = order.argsort()
    features, labels = features[order], labels[order].long()
    train_index, validation_index, edges = (new_ids[ids] for ids in (train_index, validation_index, edges))
    graph = dgl.graph((edges[0], edges[1]), num_nodes=len(features)).formats("csc")
    graph.create_formats_()

    start_time = time.perf_counter()
    inputs = torch.cat([features, dgl.ops.copy_u_mean(graph, features)], dim=1)
    sample = validation_index[torch.randperm(len(validation_index))[:VALIDATION_SAMPLE_SIZE]]
    job = Job(arguments, graph, inputs, labels, train_index, sample, torch.zeros(0), torch.zeros(1))
    model = job.make_model()
    job.weights.resize_(sum(parameter.numel() for parameter in model.parameters()))
    for tensor in (job.weights, job.step_count):
        torch.Tensor.share_memory_(tensor)  # type: ignore[no-untyped-call]
    with tempfile.TemporaryDirectory() as directory:
        torch.multiprocessing.start_processes(  # type: ignore[attr-defined, no-untyped-call]
            train_rank, (job, f"file://{directory}/rendezvous"), arguments.processes, start_method="fork"
        )
    with torch.no_grad():
        nn.utils.vector_to_parameters(job.weights, model.parameters())
        predictions = model([graph] * 2, inputs, 0).argmax(1)
    summary = {
        "job_seconds": time.perf_counter() - start_time,
        "step_count": int(job.step_count),
        "validation_accuracy": (predictions == labels)[validation_index].float().mean().item(),
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()

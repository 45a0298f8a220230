"""One rank of partition-parallel 3-layer GraphSAGE in PyTorch over Gloo, in bf16.

The backward pass is written out, so that it works in place. The first aggregate is precomputed, the last
layer is transformed before it is exchanged and is computed for training rows only, from the halo rows that
those read. embedding_bag is the sparse product, and transfers overlap with the dense products. With
--pipelined, rows and their gradients are one step old, as in PipeGCN. Rank 0 prints one JSON line; its time
runs from loading to the saved result.
"""

from __future__ import annotations

import argparse
import json
import statistics
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as distributed
from safetensors.torch import save_file
from torch import Tensor
from torch.nn import functional

BF16 = torch.bfloat16
IMAGE_WIDTH = 256
# The prefix of the arrays that each exchange point uses in training.
TRAINING_PREFIXES = ("", "train_")


class Channel:
    """An all-to-all on its own process group, so that channels never queue behind each other."""

    def __init__(
        self, send_counts: list[int], receive_counts: list[int], group: Any, is_pipelined: bool
    ) -> None:
        self.send_counts, self.receive_counts, self.group = send_counts, receive_counts, group
        self.is_pipelined = is_pipelined
        self.transfers: list[tuple[Any, Tensor]] = []

    def start_transfer(self, rows: Tensor) -> None:
        received = rows.new_empty(sum(self.receive_counts), rows.shape[1])
        work = distributed.all_to_all_single(
            received, rows, self.receive_counts, self.send_counts, group=self.group, async_op=True
        )
        self.transfers.append((work, received))

    def wait_for_rows(self) -> Tensor:
        """A pipelined channel uses its first transfer twice and is one step behind from then on."""
        work, received = self.transfers[0]
        work.wait()
        if not self.is_pipelined or len(self.transfers) > 1:
            self.transfers.pop(0)
        return received


def multiply_transposed(left: Tensor, right: Tensor) -> Tensor:
    """Returns left' right. oneDNN's gradient of a 1x1 convolution is twice as fast as its transposed GEMM."""
    split = len(left) // IMAGE_WIDTH * IMAGE_WIDTH
    images = [
        rows[:split].view(1, -1, IMAGE_WIDTH, rows.shape[1]).permute(0, 3, 1, 2) for rows in (left, right)
    ]
    weight = left.new_empty(left.shape[1], right.shape[1], 1, 1)
    product: Tensor = torch.ops.aten.convolution_backward(
        *images, weight, None, [1, 1], [0, 0], [1, 1], False, [0, 0], 1, [False, True, False]
    )[1]
    return product.flatten(1).float() + left[split:].T @ right[split:]


def sum_over_ranks(values: Tensor) -> Tensor:
    """An all-reduce of two hops. Each of the many hops of Gloo's ring would queue behind boundary rows."""
    rank_count = distributed.get_world_size()
    padded = functional.pad(values, (0, -len(values) % rank_count))
    received = torch.empty_like(padded)
    distributed.all_to_all_single(received, padded)
    distributed.all_to_all_single(padded, received.view(rank_count, -1).sum(0).repeat(rank_count))
    return padded[: len(values)]


class PartitionTrainer:
    def __init__(self, arguments: argparse.Namespace, groups: list[Any]) -> None:
        with np.load(arguments.partitions / f"partition-{arguments.rank}.npz") as file:
            self.arrays = {name: torch.from_numpy(file[name]) for name in file.files}
        self.train_count, self.validation_count, class_count = self.arrays["global_counts"].tolist()
        self.owned_count = len(self.arrays["labels"])
        self.dropout = arguments.dropout
        self.generator = np.random.SFC64(arguments.rank)
        counts = [
            (self.arrays[f"{prefix}send_counts"].tolist(), self.arrays[f"{prefix}receive_counts"].tolist())
            for prefix in TRAINING_PREFIXES
        ]
        self.exact_channels = [Channel(*counts[0], groups[4], False) for _ in range(2)]
        self.forward_channels = [
            Channel(*counts[point], groups[point], arguments.pipelined) for point in (0, 1)
        ]
        self.backward_channels = [
            Channel(counts[point][1], counts[point][0], groups[2 + point], arguments.pipelined)
            for point in (0, 1)
        ]

        self.inverse_degrees = (1 / self.arrays["forward_offsets"].diff().clamp(min=1)).to(BF16)[:, None]
        self.train_inverse_degrees = self.inverse_degrees[self.arrays["train"]]
        self.train_targets = functional.one_hot(
            self.arrays["labels"][self.arrays["train"]], class_count
        ).float()
        features = self.arrays["features"].to(BF16)
        self.exact_channels[0].start_transfer(features[self.arrays["send_rows"]])
        neighbor_sums = self.sum_bags(
            "forward", torch.cat([features, self.exact_channels[0].wait_for_rows()])
        )
        self.inputs = torch.cat([features, neighbor_sums * self.inverse_degrees], dim=1)

        widths = [features.shape[1], arguments.hidden, arguments.hidden, class_count]
        self.extended_rows = [
            torch.empty(self.owned_count + sum(counts[0][1]), w, dtype=BF16) for w in widths[2:]
        ]
        torch.manual_seed(arguments.seed)
        self.weights: dict[str, Tensor] = {}
        for layer in range(3):
            shape, bound = (widths[layer + 1], widths[layer]), widths[layer] ** -0.5
            for name, size in (("lin_r.weight", shape), ("lin_l.weight", shape), ("lin_l.bias", shape[:1])):
                self.weights[f"convs.{layer}.{name}"] = torch.empty(size).uniform_(-bound, bound)
        self.optimizer = torch.optim.Adam(self.weights.values(), lr=arguments.learning_rate, fused=True)

    def sum_bags(self, name: str, rows: Tensor) -> Tensor:
        indices, offsets = self.arrays[f"{name}_indices"], self.arrays[f"{name}_offsets"]
        return functional.embedding_bag(indices, rows, offsets, mode="sum", include_last_offset=True)

    def apply_activation(self, rows: Tensor, dropout: float) -> Tensor:
        rows.relu_()
        if dropout:
            bits = self.generator.random_raw(rows.numel() // 4 + 1).view(np.uint16)[: rows.numel()]
            values = rows.view(torch.int16).numpy().reshape(-1)
            values *= bits >= int(dropout * 2**16)
        return rows

    def cast_weights(self, dropout: float) -> list[Tensor]:
        """Returns (self, neighbor, bias) per layer in bf16, with the dropout scale in the next layer."""
        scales = [1, 1, 1] + 2 * [1 / (1 - dropout), 1 / (1 - dropout), 1]
        return [
            (weight * scale).to(BF16) for weight, scale in zip(self.weights.values(), scales, strict=True)
        ]

    def run_forward_pass(self, weights: list[Tensor], is_training: bool) -> tuple[Tensor, ...]:
        channels = self.forward_channels if is_training else self.exact_channels
        dropout = self.dropout if is_training else 0
        first, messages = (rows[: self.owned_count] for rows in self.extended_rows)

        torch.addmm(weights[2], self.inputs, torch.cat(weights[:2], dim=1).T, out=first)
        channels[0].start_transfer(
            self.apply_activation(first, dropout).index_select(0, self.arrays["send_rows"])
        )
        second = torch.addmm(weights[5], first, weights[3].T)
        self.extended_rows[0][self.owned_count :] = channels[0].wait_for_rows()
        first_means = self.sum_bags("forward", self.extended_rows[0]).mul_(self.inverse_degrees)
        self.apply_activation(second.addmm_(first_means, weights[4].T), dropout)

        torch.mm(second, weights[7].T, out=messages)
        prefix = TRAINING_PREFIXES[1] if is_training else ""
        channels[1].start_transfer(messages.index_select(0, self.arrays[f"{prefix}send_rows"]))
        scored = second.index_select(0, self.arrays["train"]) if is_training else second
        logits = torch.addmm(weights[8], scored, weights[6].T)
        halo_messages = channels[1].wait_for_rows()
        self.extended_rows[1][self.owned_count :][: len(halo_messages)] = halo_messages
        sums = self.sum_bags(f"{prefix}forward", self.extended_rows[1])
        logits.addcmul_(sums, self.train_inverse_degrees if is_training else self.inverse_degrees)
        return first, first_means, second, scored, logits

    def start_gradient_return(self, point: int, gradient: Tensor) -> Tensor:
        sums = self.sum_bags(f"{TRAINING_PREFIXES[point]}backward", gradient)
        self.backward_channels[point].start_transfer(sums[self.owned_count :])
        return sums[: self.owned_count]

    def finish_gradient_return(self, point: int, gradient: Tensor) -> Tensor:
        rows = self.backward_channels[point].wait_for_rows()
        return gradient.add_(self.sum_bags(f"{TRAINING_PREFIXES[point]}returned", rows))

    def run_step(self) -> None:
        weights = self.cast_weights(self.dropout)
        first, first_means, second, scored, logits = self.run_forward_pass(weights, True)
        probabilities = logits.softmax(1, dtype=torch.float32)
        probabilities -= self.train_targets
        logit_gradient = probabilities.to(BF16)

        messages = self.start_gradient_return(1, logit_gradient * self.train_inverse_degrees)
        last_self = multiply_transposed(logit_gradient, scored)
        gradient = self.finish_gradient_return(1, messages) @ weights[7]
        gradient.index_add_(0, self.arrays["train"], logit_gradient @ weights[6])
        torch.ops.aten.threshold_backward.grad_input(gradient, second, 0, grad_input=gradient)

        lower = self.start_gradient_return(0, (gradient @ weights[4]).mul_(self.inverse_degrees))
        scale = 1 / (1 - self.dropout)
        upper_gradients = [
            scale * multiply_transposed(gradient, first),
            scale * multiply_transposed(gradient, first_means),
            gradient.sum(0).float(),
            scale * last_self,
            scale * multiply_transposed(messages, second),
            probabilities.sum(0),
        ]
        self.finish_gradient_return(0, lower.addmm_(gradient, weights[3]))
        torch.ops.aten.threshold_backward.grad_input(lower, first, 0, grad_input=lower)
        gradients = [
            *multiply_transposed(lower, self.inputs).chunk(2, dim=1),
            lower.sum(0).float(),
            *upper_gradients,
        ]

        flat = sum_over_ranks(torch.cat([tensor.flatten() for tensor in gradients]).div_(self.train_count))
        parts = torch.split(flat, [tensor.numel() for tensor in gradients])
        for weight, part in zip(self.weights.values(), parts, strict=True):
            weight.grad = part.view_as(weight)
        self.optimizer.step()

    def evaluate_model(self) -> tuple[Tensor, float]:
        predictions = self.run_forward_pass(self.cast_weights(0), False)[-1].argmax(1)
        correct_count = (predictions == self.arrays["labels"])[self.arrays["valid"]].sum()
        return predictions, sum_over_ranks(correct_count[None]).item() / self.validation_count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--partitions", type=Path, required=True, help="output of split_graph.py")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--rendezvous", required=True, help="an init_method of torch.distributed")
    parser.add_argument("--pipelined", action="store_true")
    for name in ("rank", "workers", "hidden", "steps", "seed", "evaluation-interval", "checkpoint-interval"):
        parser.add_argument(f"--{name}", type=int, required=True)
    for name in ("dropout", "learning-rate"):
        parser.add_argument(f"--{name}", type=float, required=True)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.optim.Adam([torch.zeros(1)])  # The first optimizer imports modules for seconds; that is not timed.
    distributed.init_process_group(
        "gloo", arguments.rendezvous, rank=arguments.rank, world_size=arguments.workers
    )
    groups = [distributed.new_group() for _ in range(5)]
    distributed.barrier()

    start_time = time.perf_counter()
    trainer = PartitionTrainer(arguments, groups)
    step_durations = []
    for step in range(1, arguments.steps + 1):
        step_start_time = time.perf_counter()
        trainer.run_step()
        step_durations.append(time.perf_counter() - step_start_time)
        is_last_step = step == arguments.steps
        if step % arguments.evaluation_interval == 0 or is_last_step:
            predictions, accuracy = trainer.evaluate_model()
        if arguments.rank == 0 and (step % arguments.checkpoint_interval == 0 or is_last_step):
            save_file(trainer.weights, arguments.output / "model.safetensors")
    np.save(arguments.output / f"predictions-{arguments.rank}.npy", predictions.numpy())
    distributed.barrier()
    summary = {
        "job_seconds": time.perf_counter() - start_time,
        "step_seconds_median": statistics.median(step_durations),
        "validation_accuracy": accuracy,
    }
    if arguments.rank == 0:
        print(json.dumps(summary))
    for channel in trainer.forward_channels + trainer.backward_channels:
        for work, _ in channel.transfers:
            work.wait()
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()

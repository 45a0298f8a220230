"""Small random graphs on which a module is traced and verified."""

import dataclasses
import inspect
import itertools
from collections.abc import Collection, Iterator, Mapping
from typing import TYPE_CHECKING, Any

import torch
from torch import Tensor
from torch_geometric.data import Data

from ..errors import UnsupportedModelError
from .program import get_kind

if TYPE_CHECKING:
    from .tracer import Tracer

# The domains of the example's attributes that `forward` may select, apart from edge_index.
INPUT_DOMAINS = {
    "x": "node",
    "node_embeddings": "node",
    "edge_weight": "edge",
    "edge_attr": "edge",
    "series": "node",
    "series_mask": "node",
    "time_features": "global",
}


class UnsupportedDataAttribute:
    """Any use of it as a tensor fails with this name."""


def match_parameters(
    module: torch.nn.Module, inputs: Mapping[str, Any], data: Any, other_names: Collection[str]
) -> dict[str, Any]:
    """`other_names` are attributes of the example that no dataset has. They must not appear as None."""
    arguments: dict[str, Any] = {}
    for name, parameter in inspect.signature(module.forward).parameters.items():
        is_variadic = parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD)
        if name in inputs:
            arguments[name] = inputs[name]
        elif name == "data":
            arguments[name] = data
        elif name in other_names:
            raise UnsupportedModelError(
                f"forward has the parameter {name!r}, which example_data has but a dataset does not; make it "
                "columns of x or edge_attr, or remove it from example_data"
            )
        elif parameter.default is parameter.empty and not is_variadic:
            raise UnsupportedModelError(
                f"forward has the parameter {name!r}, expected 'data' or one of the attributes "
                f"{', '.join(sorted(inputs))} of example_data"
            )
    return arguments


@dataclasses.dataclass
class SampleGraph:
    """A directed graph with isolated nodes, duplicate edges, self-loops and a hub."""

    node_count: int
    # By the name of the attribute of `Data`.
    tensors: dict[str, Tensor]
    # The example's tensors that a module cannot read.
    other_names: Collection[str] = ()

    def replace_tensors(self, tensors: dict[str, Tensor]) -> "SampleGraph":
        return dataclasses.replace(self, tensors=self.tensors | tensors)

    def list_node_domains(self) -> tuple[str, ...]:
        return ("node",)

    def get_endpoint_domains(self, _edge_domain: str) -> tuple[str, str]:
        return "node", "node"

    def list_score_domains(self) -> dict[str, str]:
        """By the program's key. The last domain has `node_count` rows, and the labels."""
        return {"scores": "node"}

    def get_tensor(self, name: str, _domain: str) -> Tensor:
        """That of the node type or relation of the domain."""
        return self.tensors[name]

    def locate_tensor(self, key: str) -> tuple[str, str]:
        """Returns the attribute of `Data` and the domain for a key of `tensors`."""
        return key, "edge" if key == "edge_index" else INPUT_DOMAINS.get(key, "node")

    def select_edges(self, domain: str) -> Tensor:
        """Returns the mask of the edges of `domain`."""
        sources, destinations = self.get_tensor("edge_index", domain)
        is_loop = sources == destinations
        masks: dict[str, Tensor] = {"edge": torch.ones_like(is_loop), "loop": is_loop, "non_loop": ~is_loop}
        return masks[get_kind(domain)]

    def count_rows(self) -> dict[str, int]:
        edge_counts = {
            domain: int(self.select_edges(domain).sum()) for domain in ("edge", "loop", "non_loop")
        }
        return {"node": self.node_count, **edge_counts}

    def list_row_axes(self) -> list[tuple[str, ...]]:
        """The sequences of domains that the tracer recognizes by their size."""
        return [*((domain,) for domain in self.count_rows()), ("edge", "node"), ("non_loop", "node")]

    def describe_types(self) -> dict[str, Any]:
        """The keys that a program has for them."""
        return {}

    def select_arguments(
        self, module: torch.nn.Module, inputs: dict[str, Tensor], _tracer: "Tracer | None" = None
    ) -> dict[str, Any]:
        """Returns those of `module.forward`. `inputs` replace `tensors`."""
        data = Data(**inputs, **dict.fromkeys(self.other_names, UnsupportedDataAttribute()))
        return match_parameters(module, inputs, data, self.other_names)

    def select_scores(self, output: Any, _domain: str, _tracer: "Tracer | None" = None) -> Any:
        """Returns the rows of the domain from the result of `forward`."""
        return output


def generate_edges(node_count: int, non_loop_count: int, loop_count: int) -> Tensor:
    connected_count = node_count - 10
    sources = torch.randint(1, connected_count, (non_loop_count,))
    destinations = (sources + torch.randint(1, connected_count, (non_loop_count,))) % connected_count
    destinations[-50:] = 0
    edges = torch.stack([sources, destinations])
    edges[:, :20] = edges[:, 20:40]
    edges = torch.cat([edges, torch.randperm(node_count - 5)[:loop_count].expand(2, -1)], dim=1)
    return edges[:, torch.randperm(edges.shape[1])]


def sample_rows(example_data: Any, name: str, row_count: int) -> Tensor:
    """The rows come from the example, because the module may be defined only for its range of values."""
    rows: Tensor = getattr(example_data, name).detach().cpu().to_dense()
    if name == "node_embeddings":
        # A job trains them, so the example gives only their shape.
        return torch.randn(row_count, *rows.shape[1:], requires_grad=True)
    if name == "y":
        is_labeled = ~rows.isnan() if rows.is_floating_point() else rows >= 0
        rows = rows[is_labeled.reshape(len(rows), -1).any(dim=1)]
    if len(rows) == 0:
        raise UnsupportedModelError(f"example_data.{name} has no rows with values")
    return select_rows(rows, torch.randint(len(rows), (row_count,)))


def select_rows(tensor: Tensor, indices: Tensor) -> Tensor:
    rows = tensor.detach().cpu().to_dense()[indices]
    return rows.to(torch.get_default_dtype()) if rows.is_floating_point() else rows


def list_inputs(example_data: Any) -> dict[str, Tensor]:
    """Returns the attributes of INPUT_DOMAINS that the example has."""
    return {
        name: tensor for name in INPUT_DOMAINS if (tensor := getattr(example_data, name, None)) is not None
    }


def select_global_inputs(example_data: Any) -> dict[str, Tensor]:
    return {
        name: select_rows(tensor[None], torch.tensor(0))
        for name, tensor in list_inputs(example_data).items()
        if INPUT_DOMAINS[name] == "global"
    }


def generate_sample_graphs(
    example_data: Any, widths: Collection[int], has_labels: bool
) -> Iterator[SampleGraph]:
    """Yields graphs of rising sizes. The tracer recognizes an axis of nodes or edges by its size, so no such
    size divides one of `widths`."""
    tensor_names = {name for name, value in example_data if isinstance(value, Tensor)}
    other_names = tensor_names - {"edge_index", *INPUT_DOMAINS}
    for index in itertools.count():
        node_count, non_loop_count, loop_count = 211 + 46 * index, 787 + 94 * index, 109 + 22 * index
        edge_count = non_loop_count + loop_count
        sizes = [node_count, loop_count, non_loop_count, edge_count]
        sizes += [non_loop_count + node_count, edge_count + node_count]
        if any(width % size == 0 for width in widths for size in sizes if width > 0):
            continue
        row_counts = {"node": node_count, "edge": edge_count}
        tensors = select_global_inputs(example_data) | {
            name: sample_rows(example_data, name, row_counts[INPUT_DOMAINS[name]])
            for name in list_inputs(example_data)
            if INPUT_DOMAINS[name] in row_counts
        }
        if has_labels:
            tensors["y"] = sample_rows(example_data, "y", node_count)
            tensors["sample_weight"] = torch.rand(node_count) + 0.5
        yield SampleGraph(
            node_count,
            {"edge_index": generate_edges(node_count, non_loop_count, loop_count), **tensors},
            other_names,
        )


def select_example_subgraph(example_data: Any, max_node_count: int) -> SampleGraph:
    """Returns the example's first nodes, with at most as many of the first edges among them."""
    inputs = list_inputs(example_data)
    node_count = min(
        next(len(inputs[name]) for name in inputs if INPUT_DOMAINS[name] == "node"), max_node_count
    )
    edge_index = example_data.edge_index.cpu().long()
    edges = (edge_index < node_count).all(dim=0).nonzero().flatten()[:max_node_count]
    indices = {"node": torch.arange(node_count), "edge": edges}
    tensors = select_global_inputs(example_data) | {
        name: select_rows(tensor, indices[INPUT_DOMAINS[name]])
        for name, tensor in inputs.items()
        if INPUT_DOMAINS[name] in indices
    }
    return SampleGraph(node_count, {"edge_index": edge_index[:, edges], **tensors})


@dataclasses.dataclass
class Example:
    """The user's `Data`."""

    data: Any

    def require_inputs(self, has_labels: bool) -> None:
        inputs = list_inputs(self.data)
        node_input_name = next((name for name in ("series", "node_embeddings") if name in inputs), "x")
        for name in [node_input_name, "edge_index", *(["y"] if has_labels else [])]:
            if getattr(self.data, name, None) is None:
                raise UnsupportedModelError(
                    f"example_data has no attribute {name}, expected a Data object with it"
                )

    def has_sample_weights(self) -> bool:
        return getattr(self.data, "sample_weight", None) is not None

    def list_widths(self) -> set[int]:
        inputs = list_inputs(self.data)
        return {size for name, tensor in inputs.items() for size in tensor.shape[name != "time_features" :]}

    def generate_graphs(self, widths: Collection[int], has_labels: bool) -> Iterator[SampleGraph]:
        return generate_sample_graphs(self.data, widths, has_labels)

    def select_subgraph(self, max_node_count: int) -> SampleGraph:
        return select_example_subgraph(self.data, max_node_count)

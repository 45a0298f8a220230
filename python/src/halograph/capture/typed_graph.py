"""The sample graphs of a module that takes a `HeteroData`."""

import contextlib
import dataclasses
import inspect
import itertools
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import sympy
import torch
import torch_geometric.backend
from torch import Tensor
from torch_geometric.data import HeteroData
from torch_geometric.nn import HeteroLinear

from ..errors import InputError, UnsupportedModelError
from ..graph_schema import EdgeType, Target, format_key
from .program import DESTINATION, JOINED_INDEX, SOURCE, Value, get_kind, replace_kind
from .sample_graph import (
    INPUT_DOMAINS,
    Example,
    SampleGraph,
    UnsupportedDataAttribute,
    generate_edges,
    list_inputs,
    match_parameters,
    sample_rows,
    select_global_inputs,
    select_rows,
)
from .symbols import Symbol, join_domains, make_references
from .tracer import Tracer

# Only the target type has these. They keep their names as keys and as parameters.
TARGET_INPUT_NAMES = ("series", "series_mask", "y", "sample_weight")
# A `forward` with one of these parameters gets the tensors of to_homogeneous.
TYPE_VECTOR_NAMES = {"node_type": "node", "edge_type": "edge"}


def format_tensor_key(name: str, domain: str) -> str:
    return name if name in TARGET_INPUT_NAMES or domain == "global" else replace_kind(domain, name)


@dataclasses.dataclass(kw_only=True)
class TypedSampleGraph(SampleGraph):
    """A key of `tensors` is an attribute with the index of its domain, such as "x:2"."""

    # By domain, in the example's order. The domains' indices follow the order of the keys.
    node_types: dict[str, str]
    relations: dict[str, EdgeType]
    node_counts: dict[str, int]
    target: str

    def list_node_domains(self) -> tuple[str, ...]:
        return tuple(self.node_types)

    def find_node_domain(self, node_type: str) -> str:
        return next(domain for domain, name in self.node_types.items() if name == node_type)

    def get_endpoint_domains(self, edge_domain: str) -> tuple[str, str]:
        source, _, destination = self.relations[replace_kind(edge_domain, "edge")]
        return self.find_node_domain(source), self.find_node_domain(destination)

    def list_score_domains(self) -> dict[str, str]:
        names = self.target.split("__")
        sources = {"source_scores": self.find_node_domain(names[0])} if names[0] != names[-1] else {}
        return sources | {"scores": self.find_node_domain(names[-1])}

    def get_tensor(self, name: str, domain: str) -> Tensor:
        return self.tensors[format_tensor_key(name, domain)]

    def locate_tensor(self, key: str) -> tuple[str, str]:
        name, domain = super().locate_tensor(get_kind(key))
        if name in TARGET_INPUT_NAMES:
            return name, self.list_score_domains()["scores"]
        return name, replace_kind(key, domain)

    def list_loop_relations(self) -> list[str]:
        return [
            domain for domain, (source, _, destination) in self.relations.items() if source == destination
        ]

    def count_rows(self) -> dict[str, int]:
        subsets = [
            replace_kind(domain, kind)
            for domain in self.list_loop_relations()
            for kind in ("loop", "non_loop")
        ]
        return self.node_counts | {
            domain: int(self.select_edges(domain).sum()) for domain in [*self.relations, *subsets]
        }

    def list_row_axes(self) -> list[tuple[str, ...]]:
        axes = [(domain,) for domain in self.count_rows()] + [tuple(self.node_types), tuple(self.relations)]
        for domain in self.list_loop_relations():
            nodes = self.get_endpoint_domains(domain)[DESTINATION]
            axes += [(domain, nodes), (replace_kind(domain, "non_loop"), nodes)]
        return list(dict.fromkeys(axes))

    def describe_types(self) -> dict[str, Any]:
        features = {
            name: self.tensors.get(format_tensor_key("x", domain), torch.empty(1, 0)).shape[1:].numel()
            for domain, name in self.node_types.items()
        }
        relations = [
            dict(zip(("source", "name", "destination"), relation, strict=True))
            for relation in sorted(self.relations.values(), key=format_key)
        ]
        node_types = [{"name": name, "feature_count": features[name]} for name in sorted(features)]
        return {"schema": {"node_types": node_types, "relations": relations, "target": self.target}}

    def select_arguments(
        self, module: torch.nn.Module, inputs: dict[str, Tensor], tracer: Tracer | None = None
    ) -> dict[str, Any]:
        data, arguments = HeteroData(), dict[str, Any]()
        stores: dict[str, Any] = self.node_types | self.relations
        for domain, store in stores.items():
            data[store].update(dict.fromkeys(self.other_names, UnsupportedDataAttribute()))
            for key, tensor in inputs.items():
                name, tensor_domain = self.locate_tensor(key)
                if tensor_domain == domain:
                    data[store][name] = arguments.setdefault(f"{name}_dict", {})[store] = tensor
        if "x_dict" not in arguments:
            arguments["x_dict"] = {}
        plain_inputs = {key: tensor for key, tensor in inputs.items() if key == get_kind(key)}
        for key, tensor in plain_inputs.items():
            if INPUT_DOMAINS.get(key) == "global":
                data[key] = tensor
        if inspect.signature(module.forward).parameters.keys() & TYPE_VECTOR_NAMES:
            arguments |= self._join_inputs(arguments, tracer)
        else:
            # A module of to_hetero keeps the names of its original's parameters.
            arguments |= {name.removesuffix("_dict"): tensors for name, tensors in arguments.items()}
        return match_parameters(module, arguments | plain_inputs, data, self.other_names)

    def select_scores(self, output: Any, domain: str, tracer: Tracer | None = None) -> Any:
        if isinstance(output, Mapping):
            if self.node_types[domain] not in output:
                raise UnsupportedModelError(
                    f"forward returns the node types {list(output)}, expected {self.node_types[domain]!r}"
                )
            return output[self.node_types[domain]]
        counts = list(self.node_counts.values())
        if len(counts) == 1 or not isinstance(output, Tensor) or output.shape[:1] != (sum(counts),):
            return output
        position = self.list_node_domains().index(domain)
        scores = torch.split(output, counts)[position]
        if tracer:
            symbol = tracer.get_symbol(output)
            if symbol.domains != self.list_node_domains():
                raise UnsupportedModelError("forward returns all nodes, but not in the order of their types")
            tracer.bind_symbol(scores, symbol.split_domains()[position])
        return scores

    def _join_inputs(
        self, dictionaries: Mapping[str, Mapping[Any, Tensor]], tracer: Tracer | None
    ) -> dict[str, Tensor]:
        """Returns the attributes of to_homogeneous: those that all types or relations have with one shape."""
        inputs = {}
        for name, tensors in dictionaries.items():
            name, parts = name.removesuffix("_dict"), list(tensors.values())
            stores = self.node_types if INPUT_DOMAINS.get(name) == "node" else self.relations
            if (
                name in INPUT_DOMAINS
                and len(parts) == len(stores)
                and len({part.shape[1:] for part in parts}) == 1
            ):
                inputs[name] = torch.cat(parts)
                if tracer and inputs[name].numel() > 0:
                    tracer.bind_symbol(
                        inputs[name], join_domains([tracer.get_symbol(part) for part in parts])
                    )
        row_counts = self.count_rows()
        for name, kind in TYPE_VECTOR_NAMES.items():
            domains = tuple(self.node_types if kind == "node" else self.relations)
            inputs[name] = torch.cat(
                [torch.full([row_counts[domain]], index) for index, domain in enumerate(domains)]
            )
            if tracer:
                numbers = [tracer.context.builder.add_constant([index]) for index in range(len(domains))]
                references = torch.cat([make_references(number, [1]) for number in numbers])
                tracer.bind_symbol(inputs[name], Symbol(references, 0, domains))
        offsets = dict(
            zip(self.node_counts, itertools.accumulate(self.node_counts.values(), initial=0), strict=False)
        )
        inputs["edge_index"] = torch.cat(
            [
                edge_index + torch.tensor([[offsets[nodes]] for nodes in self.get_endpoint_domains(domain)])
                for domain, edge_index in zip(
                    self.relations, dictionaries["edge_index_dict"].values(), strict=True
                )
            ],
            dim=1,
        )
        if tracer:
            suffix = (JOINED_INDEX,) if len(offsets) > 1 else ()
            endpoints = [
                make_references(
                    tracer.context.builder.add_value(Value("endpoint", domain, 1, (), (endpoint, *suffix))),
                    [],
                )
                for endpoint in (SOURCE, DESTINATION)
                for domain in self.relations
            ]
            tracer.bind_symbol(
                inputs["edge_index"], Symbol(torch.stack(endpoints).view(2, -1), 1, tuple(self.relations))
            )
        return inputs


def find_target(data: Any) -> str:
    relations = [
        key for key, store in data.edge_items() if "edge_label_index" in store or "edge_label" in store
    ]
    node_types = [key for key, store in data.node_items() if "y" in store or "series" in store]
    targets = relations or node_types or data.node_types
    if len(targets) != 1:
        raise UnsupportedModelError(
            f"the target of example_data may be any of {targets}; pass a node type or a relation as target"
        )
    return format_key(targets[0])


class TypedExample(Example):
    """The user's `HeteroData`."""

    def __init__(self, data: Any, target: Target | None) -> None:
        super().__init__(data)
        try:
            keys = {store: format_key(store) for store in [*data.node_types, *data.edge_types]}
            self._target = find_target(data) if target is None else format_key(target)
        except InputError as error:
            raise UnsupportedModelError(str(error)) from None
        if self._target not in keys.values():
            raise UnsupportedModelError(f"target is {target!r}, expected one of {list(keys)}")
        self._node_types, self._relations = (
            {f"{kind}:{sorted(stores, key=format_key).index(store)}": store for store in stores}
            for kind, stores in [("node", data.node_types), ("edge", data.edge_types)]
        )
        self._stores = {domain: data[key] for domain, key in (self._node_types | self._relations).items()}
        self._target_type = self._target.split("__")[-1]

    def require_inputs(self, has_labels: bool) -> None:
        for key, store in self.data.edge_items():
            if "edge_index" not in store or not {key[0], key[2]} <= set(self.data.node_types):
                raise UnsupportedModelError(
                    f"example_data[{key!r}] has no edge_index, or a node type without x and num_nodes"
                )
        if not self._relations:
            raise UnsupportedModelError("example_data has no relation")
        if has_labels and (self._target != self._target_type or "y" not in self.data[self._target]):
            raise UnsupportedModelError(
                f"a loss needs the attribute y of the target, but {self._target} has none"
            )

    def has_sample_weights(self) -> bool:
        return "sample_weight" in self.data[self._target_type]

    def list_widths(self) -> set[int]:
        global_widths = {
            size for tensor in select_global_inputs(self.data._global_store).values() for size in tensor.shape
        }
        return global_widths | {
            size for _, name, domain in self._list_inputs() for size in self._stores[domain][name].shape[1:]
        }

    def generate_graphs(self, widths: Collection[int], has_labels: bool) -> Iterator[SampleGraph]:
        """The tracer recognizes an axis by its size, so all sizes differ, and none divides a width."""
        primes = (
            prime
            for prime in sympy.primerange(200, 1 << 24)
            if all(width % prime for width in widths if width)
        )
        while True:
            graph = self._make_graph({domain: next(primes) for domain in self._node_types})
            used_sizes = set(graph.node_counts.values())
            for domain in self._relations:
                graph.tensors[format_tensor_key("edge_index", domain)] = generate_relation(
                    graph, domain, primes, used_sizes
                )
            row_counts = graph.count_rows()
            sizes = [sum(row_counts[domain] for domain in axis) for axis in graph.list_row_axes()]
            if len(set(sizes)) < len(sizes) or any(
                width % size == 0 for width in widths if width for size in sizes
            ):
                continue
            for key, name, domain in self._list_inputs():
                graph.tensors[key] = sample_rows(self._stores[domain], name, row_counts[domain])
            if has_labels:
                graph.tensors["y"] = sample_rows(self.data[self._target], "y", graph.node_count)
                graph.tensors["sample_weight"] = torch.rand(graph.node_count) + 0.5
            yield graph

    def select_subgraph(self, max_node_count: int) -> SampleGraph:
        counts = {
            domain: min(self._stores[domain].num_nodes, max(max_node_count // len(self._node_types), 2))
            for domain in self._node_types
        }
        graph = self._make_graph(counts)
        indices = {domain: torch.arange(count) for domain, count in counts.items()}
        for domain in self._relations:
            edge_index = self._stores[domain].edge_index.cpu().long()
            limits = torch.tensor([[counts[nodes]] for nodes in graph.get_endpoint_domains(domain)])
            indices[domain] = (edge_index < limits).all(dim=0).nonzero().flatten()[:max_node_count]
            graph.tensors[format_tensor_key("edge_index", domain)] = edge_index[:, indices[domain]]
        for key, name, domain in self._list_inputs():
            graph.tensors[key] = select_rows(self._stores[domain][name], indices[domain])
        return graph

    def _list_inputs(self) -> list[tuple[str, str, str]]:
        """Returns the key, the attribute and the domain of each input that has rows."""
        return [
            (format_tensor_key(name, domain), name, domain)
            for domain, store in self._stores.items()
            for name in list_inputs(store)
            if INPUT_DOMAINS[name] == get_kind(domain)
            and name != "edge_attr"
            and (name not in TARGET_INPUT_NAMES or self._node_types[domain] == self._target)
        ]

    def _make_graph(self, node_counts: dict[str, int]) -> TypedSampleGraph:
        names = {
            name for store in self.data.stores for name, value in store.items() if isinstance(value, Tensor)
        }
        other_names = names - {"edge_index", *INPUT_DOMAINS, *TYPE_VECTOR_NAMES} | names & {"edge_attr"}
        target_domain = next(domain for domain, name in self._node_types.items() if name == self._target_type)
        return TypedSampleGraph(
            node_counts[target_domain],
            select_global_inputs(self.data._global_store),
            other_names | {f"{name}_dict" for name in other_names},
            node_types=self._node_types,
            relations=self._relations,
            node_counts=node_counts,
            target=self._target,
        )


def generate_relation(
    graph: TypedSampleGraph, domain: str, primes: Iterator[int], used_sizes: set[int]
) -> Tensor:
    """Returns the edges of a relation, and adds the sizes of its axes to `used_sizes`."""
    source_domain, destination_domain = graph.get_endpoint_domains(domain)
    source_count, node_count = graph.node_counts[source_domain], graph.node_counts[destination_domain]
    for attempt in itertools.count():
        non_loop_count = 4 * next(primes) + 1
        loop_count = (
            101 + (len(used_sizes) + attempt) % (node_count - 110)
            if source_domain == destination_domain
            else 0
        )
        edge_count = non_loop_count + loop_count
        sizes = [edge_count]
        if loop_count > 0:
            sizes += [loop_count, non_loop_count, edge_count + node_count, non_loop_count + node_count]
        if len(set(sizes) - used_sizes) == len(sizes):
            used_sizes.update(sizes)
            break
    edges = generate_edges(node_count, non_loop_count, loop_count)
    if source_domain != destination_domain:
        edges[SOURCE] = edges[SOURCE] * source_count // node_count
    return edges


def apply_typed_linear_map(module: Any, x: Tensor, type_vec: Tensor) -> Tensor:
    """HeteroLinear.forward without its sort, for a `type_vec` that is node_type or edge_type."""
    output = x.new_zeros(())
    for index in range(module.num_types):
        product = x @ module.weight[index]
        output = torch.where(
            (type_vec == index)[:, None],
            product if module.bias is None else product + module.bias[index],
            output,
        )
    return output


@contextlib.contextmanager
def replace_segment_products() -> Iterator[None]:
    """Meanwhile, RGCNConv and HeteroLinear do not choose their computation by the values of their inputs."""
    forward, uses_segments = HeteroLinear.forward, torch_geometric.backend.use_segment_matmul
    HeteroLinear.forward, torch_geometric.backend.use_segment_matmul = apply_typed_linear_map, False
    try:
        yield
    finally:
        HeteroLinear.forward, torch_geometric.backend.use_segment_matmul = forward, uses_segments

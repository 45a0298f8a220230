"""Makes datasets from PyTorch Geometric objects."""

from collections.abc import Mapping
from typing import Any

from .arrays import Names, prepare_arrays
from .dataset import Dataset
from .errors import InputError
from .link_splits import join_link_splits
from .options import StrPath
from .pyg_targets import GRAPH_ATTRIBUTES, SPLIT_PREFIXES, select_targets
from .typed_pyg_data import prepare_hetero_data


def prepare_pyg_data(
    data: Any,
    output_directory: StrPath,
    *,
    split_index: int | None = None,
    node_ids: Names | Mapping[str, Names] | None = None,
    label_names: Names | None = None,
    quiet: bool = False,
    **options: object,
) -> Dataset:
    """Prepares the graph, the targets and the split of a torch_geometric.data.Data or HeteroData.

    The targets are edge_label_index and edge_label if it has either, and otherwise y. `data` may also be the
    three objects that RandomLinkSplit returns. `split_index` selects a column of masks that hold several
    splits. For a HeteroData, `node_ids` is by node type, and `target` is the type or relation to predict.
    """
    link_splits = data if isinstance(data, tuple | list) and len(data) == len(SPLIT_PREFIXES) else None
    data = link_splits[0] if link_splits else data
    if hasattr(data, "node_types"):
        if link_splits:
            raise InputError('pass the HeteroData before RandomLinkSplit, with task="link-prediction"')
        return prepare_hetero_data(data, output_directory, split_index, node_ids, label_names, quiet, options)
    for name in ("x", "edge_index"):
        if getattr(data, name, None) is None:
            raise InputError(f"data.{name} is missing; expected a Data object with x and edge_index")
    arguments: dict[str, Any] = {
        parameter: getattr(data, name, None) for parameter, name in GRAPH_ATTRIBUTES.items()
    }
    if link_splits:
        arguments |= join_link_splits(dict(zip(SPLIT_PREFIXES, link_splits, strict=True)))
    else:
        arguments |= select_targets(data, split_index, options)
    arguments["node_ids"] = node_ids
    return prepare_arrays(output_directory, label_names=label_names, quiet=quiet, **arguments | options)

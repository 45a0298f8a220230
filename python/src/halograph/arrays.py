"""Makes datasets from NumPy arrays and PyTorch Geometric objects, by way of the NumPy layout."""

import contextlib
import math
import re
import sys
import warnings
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence, Set
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .dataset import (
    CHUNK_VALUE_COUNT,
    Dataset,
    make_conversion_directory,
    prepare_files,
    translate_input_errors,
    write_array_chunks,
)
from .errors import InputError
from .options import StrPath

Names: TypeAlias = Sequence[int] | Sequence[str] | NDArray[Any]


def prepare_arrays(
    output_directory: StrPath,
    *,
    edge_index: ArrayLike,
    features: ArrayLike | None = None,
    labels: ArrayLike | None = None,
    train_index: ArrayLike | None = None,
    valid_index: ArrayLike | None = None,
    test_index: ArrayLike | None = None,
    edge_weight: ArrayLike | None = None,
    edge_features: ArrayLike | None = None,
    edge_label_index: ArrayLike | None = None,
    edge_labels: ArrayLike | None = None,
    edge_label_features: ArrayLike | None = None,
    sample_weights: ArrayLike | None = None,
    series: ArrayLike | None = None,
    timestamps: ArrayLike | None = None,
    series_node_index: ArrayLike | None = None,
    node_ids: Names | None = None,
    label_names: Names | None = None,
    channel_names: Names | None = None,
    quiet: bool = False,
    **options: object,
) -> Dataset:
    """Prepares arrays, memory maps or tensors with the shapes of the NumPy layout.

    `edge_index` and the splits hold row indices; a split may also be a bool mask. `node_ids` names the rows,
    and `label_names` the classes or output columns. `labels` may be strings, where None and "" are unlabeled.
    With `edge_label_index` or `edge_labels`, the splits and `sample_weights` refer to those node pairs.
    With `series` and its `timestamps`, the dataset is for forecasting, and `features` are optional.
    """
    if features is None and series is None:
        raise InputError("features is None, which only a dataset with a series allows")
    arrays = {
        "edge_index": edge_index,
        "features": features,
        "labels": labels,
        "train_index": train_index,
        "valid_index": valid_index,
        "test_index": test_index,
        "edge_weight": edge_weight,
        "edge_features": edge_features,
        "edge_label_index": edge_label_index,
        "edge_labels": edge_labels,
        "edge_label_features": edge_label_features,
        "sample_weights": sample_weights,
        "series": series,
        "timestamps": timestamps,
        "series_node_index": series_node_index,
    }
    names = {"node_ids": node_ids, "label_names": label_names, "channel_names": channel_names}
    with write_layout(output_directory, arrays, names, options) as directory:
        return prepare_files(directory, output_directory, quiet=quiet, **options)


def derive_dataset(
    dataset: StrPath,
    output_directory: StrPath,
    *,
    labels: ArrayLike | None = None,
    label_names: Names | None = None,
    train_index: ArrayLike | None = None,
    valid_index: ArrayLike | None = None,
    test_index: ArrayLike | None = None,
    features: ArrayLike | None = None,
    add_features: ArrayLike | None = None,
    quiet: bool = False,
    **options: object,
) -> Dataset:
    """Makes a dataset with other labels, splits or features, which copies everything else from `dataset`.

    The arrays are as for `prepare_arrays`, with rows in the order of `Dataset.read_node_ids`. For files,
    pass `dataset` to `prepare_files`.
    """
    parent = Dataset(dataset)
    arrays = {"labels": labels, "features": features, "add_features": add_features}
    for split, rows in {"train": train_index, "valid": valid_index, "test": test_index}.items():
        if rows is not None:
            arrays[f"{split}_index"] = convert_to_mask(f"{split}_index", rows, parent.node_count)
    with write_layout(output_directory, arrays, {"label_names": label_names}, options) as directory:
        files = {path.stem.replace("_index", "_ids"): path for path in directory.iterdir()}
        return prepare_files(parent, output_directory, quiet=quiet, **files, **options)


def append_series(
    dataset: StrPath,
    output_directory: StrPath,
    series: Any,
    *,
    timestamps: ArrayLike | None = None,
    series_node_ids: Names | None = None,
    quiet: bool = False,
    **options: object,
) -> Dataset:
    """Makes a dataset with later readings, which shares the earlier ones with `dataset`.

    `series` is a table, in a file or a DataFrame, or an array with its `timestamps`. The array's sensors are
    `series_node_ids` or, in a dataset without node IDs, by default those of `dataset`.
    """
    if timestamps is None:
        if hasattr(series, "__dlpack__") or series_node_ids is not None:
            raise InputError("an array of readings, and series_node_ids, need timestamps")
        return prepare_files(dataset, output_directory, quiet=quiet, append_series=series, **options)
    if hasattr(series, "columns") and series_node_ids is None:
        raise InputError(
            "with timestamps, the columns of series would be matched by position and not by name; put the "
            "times in the table and omit timestamps, or pass series_node_ids"
        )
    arrays = {"labels": None, "series": series, "timestamps": timestamps}
    with write_layout(output_directory, arrays, {"series_node_ids": series_node_ids}, options) as directory:
        return prepare_files(dataset, output_directory, quiet=quiet, append_series=directory, **options)


def convert_to_mask(parameter: str, rows: Any, node_count: int) -> NDArray[Any]:
    values = np.asarray(rows.cpu() if is_tensor(rows) else rows)
    if values.dtype == bool:
        return values
    mask = np.zeros(node_count, bool)
    if values.dtype.kind in "iu":
        mask[values[(values >= 0) & (values < node_count)]] = True
    if mask.sum() != values.size:
        raise InputError(f"{parameter} must be a bool mask, or distinct integers from 0 to {node_count - 1}")
    return mask


@contextlib.contextmanager
def write_layout(
    output_directory: StrPath,
    arrays: Mapping[str, ArrayLike | None],
    names: Mapping[str, Names | None],
    options: Mapping[str, object],
) -> Iterator[Path]:
    """Yields a directory with a file for each value that is not None. Errors name the key of such a file."""
    for name, lines in names.items():
        # The nodes of a networkx graph are both, and their values are attributes.
        is_misordered = (
            isinstance(lines, Mapping)
            and not isinstance(lines, Set)
            and any(
                not isinstance(value, int | np.integer) or value != index
                for index, value in enumerate(lines.values())
            )
        )
        if is_misordered or isinstance(lines, set | frozenset | str):
            raise InputError(
                f"{name} is a {type(lines).__name__}, expected a sequence in the order of the indices"
            )
    label_key = "labels" if arrays.get("edge_labels") is None else "edge_labels"
    labels = arrays[label_key]
    if label_key == "edge_labels" and (is_text_array(labels) or is_text_array(arrays["labels"])):
        arrays = {**arrays, "labels": None}  # They are unused, and must not claim the names of the classes.
    if is_text_array(labels):
        check_no_masked_values(label_key, labels)
        classes, class_names = encode_text_labels(np.asarray(labels, dtype=object), names["label_names"])
        arrays, names = {**arrays, label_key: classes}, {**names, "label_names": class_names}
    with make_conversion_directory(output_directory, options) as directory:
        for name, values in arrays.items():
            if values is not None and name == "timestamps":
                np.save(directory / f"{name}.npy", convert_timestamps(values))
            elif values is not None:
                write_array(directory / f"{name}.npy", values)
        for name, lines in names.items():
            if lines is not None:
                write_names(directory / f"{name}.txt", lines)
        file_pattern = re.compile(rf"{re.escape(str(directory))}/(\w+)\.(?:npy|txt)")
        with translate_input_errors(lambda message: file_pattern.sub(r"\1", message)):
            yield directory


def convert_timestamps(values: Any) -> NDArray[Any]:
    """Returns numbers or datetime64. Times with a time zone become Unix seconds."""
    times = np.asarray(values.cpu() if is_tensor(values) else values)
    if times.dtype.kind not in "OSUT":
        return times
    if times.size > 0 and all(getattr(time, "tzinfo", None) for time in times.flat):
        return np.array([time.timestamp() for time in times.flat])
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("error")  # NumPy would drop a time zone with only a warning.
            return times.astype("datetime64[us]")
    except (ValueError, TypeError, Warning) as error:
        raise InputError(
            f"timestamps must be datetime64, Unix seconds, or datetimes with or without a time zone: {error}"
        ) from None


def is_tensor(values: object) -> bool:
    return hasattr(values, "detach")


def is_text_array(values: object) -> bool:
    return values is not None and not is_tensor(values) and np.asarray(values).dtype.kind in "OSUT"


def split_tensor(tensor: Any) -> Iterator[NDArray[Any]]:
    """Yields dense chunks of rows, in a dtype that NumPy has, from any device and layout."""
    import torch

    tensor = tensor.detach()
    if tensor.layout != torch.strided:
        tensor = tensor.to_sparse_coo().coalesce()
    rows_per_chunk = CHUNK_VALUE_COUNT // max(math.prod(tensor.shape[1:]), 1) + 1
    for start in range(0, max(len(tensor), 1), rows_per_chunk):
        chunk = tensor.narrow_copy(0, start, min(rows_per_chunk, len(tensor) - start)).to_dense().cpu()
        yield (chunk.float() if chunk.dtype == torch.bfloat16 else chunk).numpy()


def check_no_masked_values(parameter: str, values: Any) -> None:
    if np.ma.is_masked(values):
        raise InputError(f"{parameter} has masked values; replace them with filled()")


def write_array(path: Path, values: Any) -> None:
    """Makes no copy of a whole array or tensor."""
    if is_tensor(values):
        try:
            values = values.detach().numpy()
        except TypeError:  # The device, the layout or the dtype has no view in NumPy.
            write_array_chunks(path, len(values), split_tensor(values))
            return
    check_no_masked_values(path.stem, values)
    array = np.asarray(values)
    if array.dtype.kind not in "biuf":
        raise InputError(f"{path.stem} has dtype {array.dtype}, expected a dense array of numbers or bools")
    np.save(path, array)


def convert_to_text(parameter: str, values: Iterable[object]) -> Iterator[str]:
    for row, value in enumerate(values):
        text = value.decode() if isinstance(value, bytes) else str(value)
        is_valid_type = isinstance(value, str | bytes | int | np.integer)
        if not is_valid_type or not text or "\n" in text or "\r" in text:
            raise InputError(
                f"{parameter}: row {row} is {value!r}, expected an integer or a non-empty line of text"
            )
        yield text


def write_names(path: Path, names: Any) -> None:
    """Writes one name per line. Duplicates are found by their hashes, without a set of all names."""
    names = names.cpu().numpy() if is_tensor(names) else names
    hashes = np.fromiter(map(hash, convert_to_text(path.stem, names)), np.int64, len(names))
    hashes.sort()
    repeated_hashes = set(hashes[1:][hashes[1:] == hashes[:-1]].tolist())
    first_rows: dict[str, int] = {}
    # `prepare` removes one byte order mark, which must not be a character of the first name.
    with path.open("w", encoding="utf-8-sig") as file:
        for row, text in enumerate(convert_to_text(path.stem, names)):
            if hash(text) in repeated_hashes and first_rows.setdefault(text, row) != row:
                raise InputError(f"{path.stem}: rows {first_rows[text]} and {row} are both {text!r}")
            file.write(text + "\n")


def encode_text_labels(labels: NDArray[Any], label_names: Names | None) -> tuple[NDArray[Any], Names]:
    """Returns class indices and class names. Without `label_names`, the classes are sorted."""
    if labels.ndim != 1:
        raise InputError(
            f"labels has shape {labels.shape} and is not numeric, expected one string per node or pair"
        )
    if label_names is None:
        label_names = sorted({label for label in labels if isinstance(label, str) and label})
    class_indices = {name: index for index, name in enumerate(label_names)}
    classes = np.full(len(labels), -1, np.int32)
    pandas_missing_value = getattr(sys.modules.get("pandas"), "NA", None)
    for row, label in enumerate(labels):
        if label is None or label is pandas_missing_value:
            continue
        if isinstance(label, Hashable) and label in class_indices:
            classes[row] = class_indices[label]
        elif not ((isinstance(label, str) and not label) or (isinstance(label, float) and math.isnan(label))):
            raise InputError(f"labels: row {row} is {label!r}, expected None or the name of a class")
    return classes, label_names

"""Classifies Arrow types, and decodes the encodings of a value to one plain type."""

import re
import uuid
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

# These types are named, because older versions of pyarrow lack them.
VIEW_REPLACEMENTS = {"string_view": pa.large_string(), "binary_view": pa.large_binary()}


def is_list_type(column_type: Any) -> bool:
    return re.match(r"(large_|fixed_size_)?list(_view)?<", str(column_type)) is not None


def is_text_type(column_type: Any) -> bool:
    return re.fullmatch(r"(large_)?(string|binary)", str(column_type)) is not None


def is_number_type(column_type: Any) -> bool:
    """Includes bool, and the type of a column of only nulls."""
    tests = (
        pa.types.is_integer,
        pa.types.is_floating,
        pa.types.is_decimal,
        pa.types.is_boolean,
        pa.types.is_null,
    )
    return any(test(column_type) for test in tests)


def get_element_type(column_type: Any) -> Any:
    return column_type.value_type if is_list_type(column_type) else column_type


def contains_numbers(column_type: Any) -> bool:
    """Whether the type has numbers or durations at any depth."""
    if pa.types.is_nested(column_type):
        return any(contains_numbers(column_type.field(index).type) for index in range(column_type.num_fields))
    return not pa.types.is_null(column_type) and (
        is_number_type(column_type) or pa.types.is_duration(column_type)
    )


def decode_type(column_type: Any) -> Any:
    """Returns the type of the same values without dictionaries, run ends, views and extension types."""
    if isinstance(column_type, pa.DictionaryType | pa.RunEndEncodedType):
        return decode_type(column_type.value_type)
    # The storage of pandas' periods and intervals is not their value.
    if isinstance(column_type, pa.BaseExtensionType) and not column_type.extension_name.startswith("pandas."):
        plain_types = {"arrow.uuid": pa.string(), "arrow.bool8": pa.bool_()}
        return plain_types.get(column_type.extension_name, decode_type(column_type.storage_type))
    if is_list_type(column_type):
        return pa.large_list(decode_type(column_type.value_type))
    if pa.types.is_fixed_size_binary(column_type):
        return pa.binary()
    return VIEW_REPLACEMENTS.get(str(column_type), column_type)


def decode_column(column: Any) -> Any:
    """Returns the array's values in the type that `decode_type` gives."""
    plain_type = decode_type(column.type)
    if column.type == plain_type:
        return column
    if pa.types.is_dictionary(column.type):
        if str(column.type.value_type) in VIEW_REPLACEMENTS:  # Arrow cannot take rows from a view.
            return decode_column(column.dictionary).take(column.indices)
        return decode_column(column.dictionary_decode())
    if pa.types.is_run_end_encoded(column.type):
        return decode_column(pc.run_end_decode(column))
    if isinstance(column.type, pa.BaseExtensionType):
        if column.type.extension_name == "arrow.uuid":
            return pa.array(
                [value and str(uuid.UUID(bytes=value)) for value in column.storage.to_pylist()], plain_type
            )
        return decode_column(column.storage).cast(plain_type)
    if is_list_type(column.type):
        offsets = np.append(0, column.value_lengths().fill_null(0).to_numpy()).cumsum()
        return pa.LargeListArray.from_arrays(offsets, decode_column(column.flatten()), mask=column.is_null())
    return column.cast(plain_type)

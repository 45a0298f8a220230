"""Encodes Arrow arrays as a column file, which `prepare` reads as a table.

src/dataset/import/column_file.h specifies the format.
"""

import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa

SIGNATURE = b"HALOGRAPH COLUMNS 1\0"
TYPE_CODES = {
    pa.large_string(): 0,
    pa.int32(): 1,
    pa.int64(): 2,
    pa.uint64(): 3,
    pa.float32(): 4,
    pa.float64(): 5,
}


def encode_header(column_names: Sequence[str]) -> bytes:
    names = "".join(name.replace("\0", " ") + "\0" for name in column_names).encode()
    return SIGNATURE + struct.pack("<Q", len(names)) + names


def convert_to_stored_type(values: Any) -> Any:
    """A value that is no number becomes text, such as true or 2024-01-31."""
    if values.type in TYPE_CODES:
        return values
    if pa.types.is_integer(values.type) or pa.types.is_null(values.type):
        return values.cast(pa.int32() if pa.uint32() != values.type else pa.int64())
    return values.cast(pa.float32() if pa.types.is_floating(values.type) else pa.large_string())


def list_value_buffers(values: Any) -> list[Any]:
    buffers = values.buffers()
    if len(buffers) == 2:
        byte_width = values.type.bit_width // 8
        return [buffers[1].slice(values.offset * byte_width, len(values) * byte_width)]
    offsets = np.frombuffer(buffers[1], np.int64, len(values) + 1, values.offset * 8)
    return [pa.py_buffer(offsets - offsets[0]), (buffers[2] or b"")[offsets[0] : offsets[-1]]]


def encode_block(row_count: int, chunks: Sequence[Any]) -> list[Any]:
    """Returns the buffers of a block. Each chunk is an array of one or more columns, row by row."""
    header = [row_count, len(chunks)]
    buffers: list[Any] = []
    for values in map(convert_to_stored_type, chunks):
        null_flags = values.is_null().to_numpy(zero_copy_only=False) if values.null_count else b""
        value_buffers = list_value_buffers(values)
        value_bytes = sum(map(len, value_buffers))
        header += [TYPE_CODES[values.type], len(values) // row_count, len(null_flags), value_bytes]
        buffers += [null_flags, *value_buffers]
    return [struct.pack(f"<{len(header)}Q", *header), *buffers]

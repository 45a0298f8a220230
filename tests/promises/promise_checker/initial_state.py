"""Encodes a captured model's initial weights for POST /v1/uploads, with the standard library alone."""

import json
from pathlib import Path


def encode_varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + encode_varint(number // 128)


def encode_initial_state(model_directory: Path) -> bytes:
    """Returns a serialized ModelState with the fields weights, first_moments and second_moments."""
    content = (model_directory / "initial.safetensors").read_bytes()
    data_offset = 8 + int.from_bytes(content[:8], "little")
    header, data = json.loads(content[8:data_offset]), content[data_offset:]
    weights = b"".join(data[slice(*header[key]["data_offsets"])] for key in sorted(header))
    fields = {2: weights, 3: bytes(len(weights)), 4: bytes(len(weights))}
    return b"".join(
        encode_varint(number << 3 | 2) + encode_varint(len(value)) + value for number, value in fields.items()
    )

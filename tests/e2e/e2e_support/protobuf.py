"""Encodes protobuf fields, including those that no serializer would write."""


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number: int, value: bytes | int) -> bytes:
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value % 2**64)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value

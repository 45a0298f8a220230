"""Keyword options. Each is the flag of the same name; the binary has the defaults and validates values."""

import os
from collections.abc import Mapping, Sequence
from typing import Literal, TypeAlias, TypedDict

StrPath: TypeAlias = str | os.PathLike[str]
ModelChoice: TypeAlias = Literal["final", "best"]


class PrepareOptions(TypedDict, total=False):
    """The flags of `halograph prepare` that apply to every input format."""

    task: Literal["multiclass", "multilabel", "regression"]
    undirected: bool
    assignment: StrPath
    allow_negative_weights: bool
    memory_limit: int | str
    seed: int
    threads: int


class JobOptions(TypedDict, total=False):
    """The flags that `halograph train` and `halograph submit` share."""

    workers: int
    name: str
    config: StrPath
    initial_weights: StrPath
    resume_from: StrPath

    model: Literal["sage", "gcn", "gat", "gin"]
    layers: int
    hidden: int
    heads: int
    dropout: float
    layer_norm: bool
    residual: bool
    linear_head: bool | Literal["auto"]
    edge_weights: bool

    optimizer: Literal["adam", "adamw", "whitened"]
    steps: int
    learning_rate: float
    weight_decay: float
    learning_rate_schedule: Literal["constant", "cosine"]
    warmup_steps: int
    beta2: float
    max_gradient_norm: float
    class_weights: Literal["balanced"] | Sequence[float]
    metric: Literal["accuracy", "f1", "roc_auc", "mae", "rmse"]
    early_stopping_evaluations: int
    seed: int

    staleness: int
    wire_bits: Literal[4, 8, 16, 32]
    correction: bool
    guard: bool
    rebalance: bool
    precision: Literal["fp32", "bf16"]
    threads: int

    evaluation_interval: int
    checkpoint_interval: int
    keep_checkpoints: int
    archive_directory: StrPath
    scores: bool
    embeddings: bool
    trace_rows: bool


def format_flags(options: Mapping[str, object]) -> list[str]:
    """Returns one `--name=value` argument per option. None and empty values select the default."""
    values = {name.replace("_", "-"): format_flag_value(value) for name, value in options.items()}
    return [f"--{name}={value}" for name, value in values.items() if value]


def format_flag_value(value: object) -> str:
    if hasattr(value, "tolist"):  # NumPy and PyTorch scalars and arrays
        value = value.tolist()
    if isinstance(value, bool):
        return "on" if value else "off"
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    if isinstance(value, Sequence) and not isinstance(value, str):
        return ",".join(map(format_flag_value, value))
    return "" if value is None else str(value)

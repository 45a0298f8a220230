"""Writes a job's history as TensorBoard events. Needs the extra `tensorboard`."""

import os
from collections.abc import Iterable, Mapping
from typing import Any

# Unlike tensorboard itself, it needs no gRPC, whose builds constrain the versions of PyTorch and Arrow.
from tensorboardX import SummaryWriter

from .options import StrPath, require_local_path


def write_events(records: Iterable[Mapping[str, Any]], log_directory: StrPath) -> None:
    """Writes each number of a step's record as a scalar."""
    require_local_path("log_directory", log_directory)
    # With purge_step, TensorBoard discards the steps that an earlier call wrote to this directory.
    with SummaryWriter(os.path.abspath(log_directory), purge_step=0, flush_secs=1) as writer:
        for record in records:
            for key, value in {**record, "is_fresh": record["exchange_mode"] == "fresh"}.items():
                if key != "step" and isinstance(value, int | float):
                    writer.add_scalar(key, float(value), record["step"])

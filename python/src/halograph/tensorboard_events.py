"""Writes a job's history as TensorBoard events. Needs the extra `tensorboard`."""

import os
import time
from collections.abc import Iterable, Mapping
from typing import Any

from tensorboard.compat.proto.event_pb2 import Event, SessionLog
from tensorboard.compat.proto.summary_pb2 import Summary
from tensorboard.summary.writer.event_file_writer import EventFileWriter

from .options import StrPath


def write_events(pages: Iterable[Iterable[Mapping[str, Any]]], log_directory: StrPath) -> None:
    """Writes each number of a step's record as a scalar, and flushes the file after each page."""
    writer = EventFileWriter(os.fspath(log_directory))
    try:
        # TensorBoard then discards the steps that an earlier call wrote to this directory.
        writer.add_event(
            Event(wall_time=time.time(), step=0, session_log=SessionLog(status=SessionLog.START))
        )
        for page in pages:
            for record in page:
                scalars = {**record, "is_fresh": record["exchange_mode"] == "fresh"}
                values = [
                    Summary.Value(tag=key, simple_value=float(value))
                    for key, value in scalars.items()
                    if key != "step" and isinstance(value, int | float)
                ]
                writer.add_event(
                    Event(wall_time=time.time(), step=record["step"], summary=Summary(value=values))
                )
            writer.flush()
    finally:
        writer.close()

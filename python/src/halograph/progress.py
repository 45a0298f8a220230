"""The progress of a job."""

import dataclasses
from collections.abc import Callable, Mapping
from typing import Any, Literal, Self, TypeAlias, cast

JobState: TypeAlias = Literal[
    "queued", "starting", "running", "recovering", "stalled", "succeeded", "failed", "cancelled"
]
Priority: TypeAlias = Literal["low", "normal", "high"]


@dataclasses.dataclass(frozen=True)
class Progress:
    """The main fields of GET /v1/jobs/{id}/progress. `details` is the whole reply, and is not compared."""

    job_id: str
    name: str
    state: JobState
    reason: str
    generation: int
    step: int
    total_steps: int
    saved_step: int | None
    loss: float | None
    validation_accuracy: float | None
    selection_metric: str
    best_metric: float | None
    best_step: int | None
    details: Mapping[str, Any] = dataclasses.field(compare=False, repr=False)

    @classmethod
    def parse_reply(cls, reply: Mapping[str, Any]) -> Self:
        names = (field.name for field in dataclasses.fields(cls) if field.compare)
        return cls(**{name: reply[name] for name in names}, details=reply)

    @property
    def priority(self) -> Priority:
        return cast(Priority, self.details["priority"])

    @property
    def preemption_count(self) -> int:
        return int(self.details["preemption_count"])

    @property
    def has_ended(self) -> bool:
        return self.state in ("succeeded", "failed", "cancelled")


ProgressCallback: TypeAlias = Callable[[Progress], object]

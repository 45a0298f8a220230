"""Recomputes the age of corrected rows from the bitmaps in one reader's trace."""

from dataclasses import dataclass, field

from ..records import Record


@dataclass
class RowVersions:
    """Of the rows that one peer sends on one channel."""

    last_version: int = -1
    # By version, the set of rows that have it, as a bit mask. Rows in no set come from a checkpoint,
    # or from the worker that ran the block before `arrival_step`.
    row_masks: dict[int, int] = field(default_factory=dict)
    restored_mask: int | None = None
    arrival_step: int = -1

    def apply_frame(self, event: Record) -> None:
        if 0 <= self.last_version < event["version"] - 1:
            self.row_masks, self.restored_mask, self.arrival_step = {}, None, event["version"]
        all_rows = (1 << event["row_count"]) - 1
        bitmap = int.from_bytes(bytes.fromhex(event["corrected_rows"]), "little")
        new_rows = all_rows if event["is_keyframe"] else bitmap
        self.restored_mask = (all_rows if self.restored_mask is None else self.restored_mask) & ~new_rows
        masks = {version: mask & ~new_rows for version, mask in self.row_masks.items()}
        masks[event["version"]] = new_rows
        self.row_masks = {version: mask for version, mask in masks.items() if mask}
        self.last_version = event["version"]

    def matches_use(self, step: int, oldest_version: int, first_step: int) -> bool:
        """`first_step` is the block's first in this trace."""
        if self.last_version != step:
            return False
        if self.restored_mask:
            return oldest_version < max(first_step, self.arrival_step)
        return oldest_version == min(self.row_masks)

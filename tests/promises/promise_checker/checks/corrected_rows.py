"""Recomputes the age of corrected rows from the bitmaps in one reader's trace."""

from dataclasses import dataclass, field

from ..records import Record


@dataclass
class RowVersions:
    """Of the rows that one peer sends on one channel."""

    last_version: int = -1
    # By version, the set of rows that have it, as a bit mask. Rows in no set come from a checkpoint.
    row_masks: dict[int, int] = field(default_factory=dict)
    restored_mask: int | None = None

    def apply_frame(self, event: Record) -> None:
        if event["is_keyframe"]:
            # With batches, the previous frame may have had more rows.
            self.row_masks, self.restored_mask = {}, None
        all_rows = (1 << event["row_count"]) - 1
        bitmap = int.from_bytes(bytes.fromhex(event["corrected_rows"]), "little")
        new_rows = all_rows if event["is_keyframe"] else bitmap
        self.restored_mask = (all_rows if self.restored_mask is None else self.restored_mask) & ~new_rows
        masks = {version: mask & ~new_rows for version, mask in self.row_masks.items()}
        masks[event["version"]] = new_rows
        self.row_masks = {version: mask for version, mask in masks.items() if mask}
        self.last_version = event["version"]

    def matches_use(self, step: int, oldest_version: int, first_step: int) -> bool:
        """`first_step` is that of the generation."""
        if self.last_version != step:
            return False
        return oldest_version < first_step if self.restored_mask else oldest_version == min(self.row_masks)

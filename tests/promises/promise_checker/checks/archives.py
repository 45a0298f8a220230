"""Compares the listings of a job's archive with the checkpoints that the API reported."""

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report


def get_expected_sizes(manifest: Record) -> dict[str, int]:
    return {
        "{name}.step-{step}.generation-{generation}.{checksum}.piece".format(**piece): piece["byte_count"]
        for piece in manifest["pieces"] + manifest["history_pieces"]
    }


def parse_checkpoint_name(name: str) -> tuple[int, int]:
    """Returns the step and the generation."""
    _, step, _, generation = name.split("-")
    return int(step), int(generation)


def has_saved_step(listing: Record, manifests: dict[tuple[int, int], Record]) -> bool:
    """Whether `--resume-from` would take the saved step or a successor, and no step that was discarded."""
    saved_step = listing["saved_step"]
    saved_generation = next((generation for step, generation in manifests if step == saved_step), 0)
    checkpoints = map(parse_checkpoint_name, listing["checkpoints"])
    step, generation = max(checkpoints, key=lambda checkpoint: checkpoint[::-1], default=(-1, 0))
    return bool(step >= saved_step and generation >= saved_generation)


def check_listing(listing: Record, manifests: dict[tuple[int, int], Record], report: Report) -> None:
    """`listing` was made after the reply that it quotes."""
    checkpoints = listing["checkpoints"]
    if listing["saved_step"] is not None and not listing["archive_error"]:
        is_archived = has_saved_step(listing, manifests)
        report.check_promise(Promise.ARCHIVED, is_archived, "the saved step is missing:", listing)
    for name, sizes in checkpoints.items():
        manifest = manifests.get(parse_checkpoint_name(name))
        if sizes is None or manifest is None:
            report.undecided_counts[Promise.ARCHIVED] += 1
            continue
        expected_sizes = get_expected_sizes(manifest)
        has_manifest = any(file_name.startswith("manifest.") for file_name in sizes)
        is_complete = has_manifest and expected_sizes.items() <= sizes.items()
        report.check_promise(Promise.ARCHIVED, is_complete, listing, "should have", expected_sizes)


def check_archive(job: JobEvidence, report: Report) -> None:
    bodies = [reply["body"] for reply in job.get_replies("checkpoint")]
    manifests = {(body["step"], body["generation"]): body for body in bodies}
    for listing in job.archive_listings:
        check_listing(listing, manifests, report)


def check_archives(evidence: Evidence, report: Report) -> None:
    for job in evidence.jobs.values():
        check_archive(job, report)

"""Compares each process's peak resource use in the two halves of a long run."""

from collections import defaultdict

from ..evidence import Evidence
from ..report import Promise, Report

MEBIBYTE = 1 << 20
MAX_GROWTH_FACTOR = 1.1
# In half of this time, every process has had every role, such as the leader or a holder of replicas.
MIN_CONCLUSIVE_SECONDS = 25 * 60
# Growth that is allowed beyond that factor: a constant, and an amount per step for the history, which a
# worker may store once. etcd's are its compaction threshold and two log files.
ALLOWANCES = {
    "memory_bytes": (16 * MEBIBYTE, 0),
    "descriptor_count": (16, 0),
    "thread_count": (8, 0),
    "disk_bytes": (4 * MEBIBYTE, 70),
    "etcd_memory_bytes": (32 * MEBIBYTE, 0),
    "etcd_database_bytes": (16 * MEBIBYTE, 0),
    "etcd_disk_bytes": (128 * MEBIBYTE, 0),
}


def check_resources(evidence: Evidence, report: Report) -> None:
    samples = evidence.records["resources"]
    if not samples:
        return
    middle = samples[len(samples) // 2]
    is_short = samples[-1]["time"] - samples[0]["time"] < MIN_CONCLUSIVE_SECONDS
    added_step_count = samples[-1]["step"] - middle["step"]
    peaks: dict[tuple[str, str], list[int]] = defaultdict(lambda: [0, 0])
    for sample in samples:
        half = sample["time"] >= middle["time"]
        for node, values in sample["nodes"].items():
            for metric, value in values.items():
                peaks[node, metric][half] = max(peaks[node, metric][half], value)
    for (node, metric), (first_peak, second_peak) in sorted(peaks.items()):
        constant, per_step = ALLOWANCES[metric]
        step_allowance = per_step * added_step_count if node.startswith("worker") else 0
        message = f"{node} {metric}: peak {first_peak} in the first half, {second_peak} in the second"
        report.notes.append(message)
        min_first_peak = (second_peak - constant - step_allowance) / MAX_GROWTH_FACTOR
        peer_peak = max(
            peak[0]
            for (peer, peer_metric), peak in peaks.items()
            if (peer.startswith("worker"), peer_metric) == (node.startswith("worker"), metric)
        )
        if is_short and first_peak < min_first_peak <= peer_peak:
            report.undecided_counts[Promise.FLAT_RESOURCES] += 1
        else:
            report.check_promise(Promise.FLAT_RESOURCES, first_peak >= min_first_peak, message)

"""The promises, and how often each was confirmed or violated."""

import enum
from collections import Counter, defaultdict

PRINTED_VIOLATIONS_PER_PROMISE = 5
REPORT_FILE_NAME = "report.pickle"


class Promise(enum.Enum):
    REPORTED_STALENESS = "reported staleness is at most S"
    TRACED_STALENESS = "every row in use is at most S steps old"
    TRACE_MATCHES = "every row in use was received, and every received frame was sent"
    CONSISTENT_MANIFEST = "a manifest is complete, of one step, and never changes"
    TWO_REPLICAS = "each piece is on two machines when its step is reported as saved"
    TWO_RACKS = "each piece is in two racks when its step is reported as saved"
    FIVE_REPLICAS = "a job succeeds with its weights and history on five machines, or on all usable ones"
    DATA_NOT_LOST = "no job reports its weights as lost"
    REPLICAS_RETAINED = "the latest saved step's replicas stay, and no piece file is torn"
    ARCHIVED = "a saved step is archived unless archive_error is set, and each archived step is complete"
    FILES_DELETED = "a deleted job's files disappear from every worker"
    RESUMES_FROM_SAVED_STEP = "no saved step is computed again"
    EARLY_EXPORT = "the export of a running job has the weights of a step of its final history"
    SURVIVOR_CHECKPOINT = (
        "a checkpoint without caches follows a recovery or their loss, and precedes a fresh pass"
    )
    EACH_STEP_ONCE = "the history has each step once"
    EACH_PASS_ONCE = "each computed pass joins exactly one update"
    SAME_REPLAY = "a job whose digest is not comparable has its replay's history and predictions"
    SAME_DIGEST = "each step's digest equals the undisturbed run's"
    SAME_RESULTS = "a job with a comparable digest has the undisturbed run's history and predictions"
    NODE_EMBEDDINGS = "a job's node embeddings equal those of the undisturbed run, or of its replay"
    JUSTIFIED_DIVERGENCE = "digests differ only after a new partition map or the loss of a cache's replicas"
    EVALUATIONS = "each due step has its metrics, over all nodes"
    BEST_MODEL = "the best model has the weights and the metrics of the best evaluation"
    SAVED_STEP_NEVER_FALLS = "saved_step never falls"
    STEP_ORDER = "step falls only with a higher generation, and never below a saved step"
    PREEMPTION = "a preempted job has saved its step, unless its next start counts as a recovery"
    NO_STEP_LOST = "a preemption, drain, resize, cancellation or SIGTERM costs no step"
    SHUTDOWN_TIME = "a shutdown takes no longer than its checkpoints need on the slowest link"
    CHANGES_KEPT = "no confirmed submission, deletion or change of users is undone"
    PARTITIONS_REPORTED = "a running job reports each partition"
    REASON_GIVEN = "a job that waits says why"
    API_CONTRACT = "statuses are as documented, and an idempotency key gives one job"
    ACCURACY = "validation accuracy is within one point of synchronous training"
    JOBS_FINISH = "jobs continue by themselves, and no node exits"
    FLAT_RESOURCES = "memory, disk, descriptors and etcd's size stay flat"
    COVERAGE = "each scenario of a suite ends, and reaches what it is meant to check"


class Report:
    def __init__(self) -> None:
        self.confirmed_counts: Counter[Promise] = Counter()
        # Cases that the records can neither confirm nor refute, such as a time at which an auditor was down.
        self.undecided_counts: Counter[Promise] = Counter()
        self.violations: dict[Promise, list[str]] = defaultdict(list)
        self.notes: list[str] = []
        # What the disturbed jobs have reached, such as "stale steps".
        self.feature_counts: Counter[str] = Counter()
        self.fault_counts: Counter[str] = Counter()

    def check_promise(self, promise: Promise, is_kept: object, *message_parts: object) -> None:
        """The parts are formatted only for a violation."""
        if is_kept:
            self.confirmed_counts[promise] += 1
        else:
            self.violations[promise].append(" ".join(map(str, message_parts)))

    def add_report(self, other: "Report") -> None:
        self.confirmed_counts += other.confirmed_counts
        self.undecided_counts += other.undecided_counts
        self.feature_counts += other.feature_counts
        self.fault_counts += other.fault_counts
        self.notes += other.notes
        for promise, messages in other.violations.items():
            self.violations[promise] += messages

    def format_text(self) -> str:
        lines = [
            *self.notes,
            ", ".join(f"{count:d} {name}" for name, count in self.feature_counts.items()),
            f"{self.fault_counts.total()} faults: {dict(self.fault_counts)}",
            f"{'confirmed':>10} {'undecided':>10} {'violated':>9}",
        ]
        for promise in Promise:
            counts = f"{self.confirmed_counts[promise]:10} {self.undecided_counts[promise]:10}"
            lines.append(f"{counts} {len(self.violations.get(promise, [])):9}  {promise.value}")
        for promise, messages in self.violations.items():
            lines += [
                f"VIOLATION {promise.name}: {text}" for text in messages[:PRINTED_VIOLATIONS_PER_PROMISE]
            ]
        return "\n".join([*lines, "FAILED" if self.violations else "PASSED"])

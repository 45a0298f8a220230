"""Edits of a correct run's records, each of which the checker must report as a violation of one promise."""

import json
import math
import re

from promise_checker.evidence import TraceLog, compress_lines
from promise_checker.report import Promise

FALSIFICATIONS = []


def expect_violation(promise):
    return lambda function: FALSIFICATIONS.append((promise, function))


def append_progress(job, **fields):
    """Adds a reply that follows all others in real time."""
    last = job.get_replies("progress")[-1]
    time = last["reply_time"] + 1
    job.requests.append(last | {"request_time": time, "reply_time": time, "body": last["body"] | fields})


def edit_trace_events(job, event_name, edit_event):
    for key, trace in job.traces.items():
        events = [json.loads(line) for line in trace.read_lines()]
        for event in events:
            if event["event"] == event_name:
                edit_event(event)
        lines = (json.dumps(event, separators=(",", ":")) for event in events)
        job.traces[key] = TraceLog([compress_lines("\n".join(lines))])


def list_audited_pieces(evidence, job, name):
    prefix = f"{job.job_id}/{name}."
    audits = evidence.records["audit"]
    return [
        (audit, piece) for audit in audits for piece in audit["pieces"] if piece["path"].startswith(prefix)
    ]


@expect_violation(Promise.REPORTED_STALENESS)
def report_excess_staleness(evidence, job):
    append_progress(job, partitions=[{"partition": 0, "step": 1, "max_staleness": job.staleness_bound + 1}])


@expect_violation(Promise.PREEMPTION)
def preempt_without_saving(evidence, job):
    last = job.get_replies("progress")[-1]["body"]
    append_progress(job, state="queued", reason="preempted by job-1", step=last["step"] + 1)
    append_progress(job, state="running", reason="", generation=last["generation"] + 1)


@expect_violation(Promise.TRACED_STALENESS)
def use_rows_one_step_later(evidence, job):
    edit_trace_events(job, "use", lambda event: event.update(step=event["step"] + 1))


@expect_violation(Promise.TRACE_MATCHES)
def send_other_frames(evidence, job):
    edit_trace_events(job, "send", lambda event: event["version"] == 7 and event.update(checksum="0"))


@expect_violation(Promise.TRACE_MATCHES)
def use_rows_without_frame(evidence, job):
    edit_trace_events(job, "receive", lambda event: event["version"] == 7 and event.update(event="none"))


@expect_violation(Promise.CONSISTENT_MANIFEST)
def mix_steps_in_manifest(evidence, job):
    for reply in job.get_replies("checkpoint"):
        reply["body"]["pieces"][0]["step"] -= 1


@expect_violation(Promise.SURVIVOR_CHECKPOINT)
def omit_caches_without_recovery(evidence, job):
    for reply in job.get_replies("checkpoint"):
        pieces = reply["body"]["pieces"]
        pieces[:] = [piece for piece in pieces if not piece["name"].startswith("cache-")]


@expect_violation(Promise.TWO_REPLICAS)
def store_replicas_after_report(evidence, job):
    for _, piece in list_audited_pieces(evidence, job, "cache-1"):
        piece["stored_time"] += 1000


def add_transient_replicas(evidence, job, name, edit_path=str, earliest_time=0):
    """Makes the replicas of `name` late, and adds a file that came and went for each."""
    for audit, piece in list_audited_pieces(evidence, job, name):
        piece["stored_time"] += 1000
        evidence.records["transient_piece"].append(
            audit | {"path": edit_path(piece["path"]), "earliest_time": earliest_time}
        )


@expect_violation(Promise.TWO_REPLICAS)
def excuse_late_replicas_with_other_contents(evidence, job):
    add_transient_replicas(evidence, job, "cache-1", lambda path: re.sub("[0-9a-f]{32}", "0" * 32, path))


@expect_violation(Promise.TWO_REPLICAS)
def excuse_late_manifests_with_another_generation(evidence, job):
    add_transient_replicas(
        evidence, job, "manifest", lambda path: path.replace("generation-", "generation-9")
    )


@expect_violation(Promise.TWO_REPLICAS)
def excuse_late_manifests_with_late_ones(evidence, job):
    last_reply_time = job.get_replies("progress")[-1]["reply_time"]
    add_transient_replicas(evidence, job, "manifest", earliest_time=last_reply_time + 0.01)


@expect_violation(Promise.TWO_REPLICAS)
def list_history_piece_without_file(evidence, job):
    for reply in job.get_replies("checkpoint"):
        reply["body"]["history_pieces"] = [reply["body"]["pieces"][0] | {"name": "history-1"}]


@expect_violation(Promise.TWO_REPLICAS)
def store_replicas_on_one_machine(evidence, job):
    for audit in evidence.records["audit"]:
        audit["machine"] = "machine-0"
    for reply in job.get_replies("checkpoint"):
        for piece in reply["body"]["pieces"]:
            for replica in piece["replicas"]:
                replica["machine"] = "machine-0"


@expect_violation(Promise.REPLICAS_RETAINED)
def tear_piece(evidence, job):
    list_audited_pieces(evidence, job, "model")[0][1]["checksum"] = "0" * 32


@expect_violation(Promise.REPLICAS_RETAINED)
def report_deleted_checkpoint(evidence, job):
    append_progress(job, saved_step=job.get_replies("checkpoint")[0]["body"]["step"])
    job.requests[-1]["request_time"] += 1000


@expect_violation(Promise.ARCHIVED)
def report_step_before_its_archive(evidence, job):
    job.archive_listings[-1]["checkpoints"] = {}


@expect_violation(Promise.ARCHIVED)
def truncate_archived_pieces(evidence, job):
    for sizes in job.archive_listings[-1]["checkpoints"].values():
        sizes |= {name: 0 for name in sizes if name.startswith("cache-1")}


@expect_violation(Promise.ARCHIVED)
def archive_only_a_discarded_step(evidence, job):
    job.archive_listings[-1]["checkpoints"] = {"step-0000009999-generation-000000": None}


@expect_violation(Promise.EVALUATIONS)
def lose_evaluation(evidence, job):
    del job.result["history"][24]["validation_accuracy"]


@expect_violation(Promise.EVALUATIONS)
def evaluate_some_nodes(evidence, job):
    job.result["history"][24]["train_accuracy"] = 3800 / 4001


@expect_violation(Promise.BEST_MODEL)
def store_other_weights_as_best_model(evidence, job):
    best_step = job.result["summary"]["best_step"]
    job.result["best_model_digest"] = job.result["history"][best_step - 2]["weights_digest"]


@expect_violation(Promise.BEST_MODEL)
def report_metric_that_history_lacks(evidence, job):
    append_progress(job, best_metric=1)


@expect_violation(Promise.BEST_MODEL)
def record_metrics_of_other_weights(evidence, job):
    job.best_model_summary["validation_accuracy"] += 0.011


@expect_violation(Promise.FILES_DELETED)
def keep_files_of_deleted_job(evidence, job):
    for audit in evidence.records["audit"]:
        audit["removed_paths"] = [path for path in audit["removed_paths"] if "/results-0." not in path]
    evidence.records["scans"] += [
        record | {"intervals": [[job.deletion_time + 61] * 2]} for record in evidence.records["scans"]
    ]


@expect_violation(Promise.SAME_RESULTS)
def change_one_loss(evidence, job):
    job.result["history"][10]["loss"] += 1e-6


@expect_violation(Promise.SAME_RESULTS)
def change_predictions(evidence, job):
    job.result["predictions_digest"] = "0"


@expect_violation(Promise.RESUMES_FROM_SAVED_STEP)
def recompute_saved_steps(evidence, job):
    for entry in job.result["history"]:
        entry["generation"] += 1000


@expect_violation(Promise.EACH_STEP_ONCE)
def repeat_step(evidence, job):
    job.result["history"][10] = job.result["history"][9]


@expect_violation(Promise.EACH_STEP_ONCE)
def return_weights_of_an_earlier_step(evidence, job):
    digest = job.result["history"][-2]["weights_digest"]
    job.result["summary"]["weights_digest"] = job.result["model_digest"] = digest


@expect_violation(Promise.EACH_STEP_ONCE)
def return_unaveraged_weights_without_higher_accuracy(evidence, job):
    job.result["summary"] |= {"exported_model": "unaveraged", "weights_digest": "0"}
    job.result["model_digest"] = "0"


@expect_violation(Promise.SAME_DIGEST)
def change_one_digest(evidence, job):
    job.result["history"][10]["weights_digest"] = "0"


@expect_violation(Promise.JUSTIFIED_DIVERGENCE)
def rebuild_caches_without_loss(evidence, job):
    job.result["history"][10]["weights_digest"] = "0"
    job.result["summary"] |= {"digest_comparable": False, "cache_rebuild_count": 1}


@expect_violation(Promise.SAVED_STEP_NEVER_FALLS)
def lower_saved_step(evidence, job):
    append_progress(job, saved_step=399)


@expect_violation(Promise.STEP_ORDER)
def lower_step(evidence, job):
    append_progress(job, step=399, saved_step=399)


@expect_violation(Promise.PARTITIONS_REPORTED)
def omit_partitions(evidence, job):
    append_progress(job, state="running", partitions=[])


@expect_violation(Promise.REASON_GIVEN)
def stall_without_reason(evidence, job):
    append_progress(job, state="stalled", reason="")


@expect_violation(Promise.API_CONTRACT)
def forget_job(evidence, job):
    job.get_replies("progress")[-1]["status"] = 404


@expect_violation(Promise.API_CONTRACT)
def give_up_export_while_coordinators_answer(evidence, job):
    reply = job.get_replies("progress")[-1]
    retry = {"start_time": reply["request_time"], "end_time": reply["reply_time"], "message": ""}
    evidence.records["export_retry"].append(retry | {"job_id": job.job_id, "urls": [reply["url"]]})


@expect_violation(Promise.ACCURACY)
def lower_accuracy(evidence, job):
    expected = evidence.find_result("fixed", "synchronous")["summary"]["validation_accuracy"]
    job.result["summary"]["validation_accuracy"] = expected - 0.011


@expect_violation(Promise.JOBS_FINISH)
def drop_result(evidence, job):
    job.result = None


@expect_violation(Promise.FLAT_RESOURCES)
def leak_descriptors(evidence, job):
    evidence.records["resources"] = [
        {"time": index, "step": index, "nodes": {"worker-0": {"descriptor_count": index}}}
        for index in range(99)
    ]


@expect_violation(Promise.EACH_PASS_ONCE)
def apply_pass_that_was_not_computed(evidence, job):
    edit_trace_events(job, "use", lambda event: event["step"] == 10 and event.update(event="none"))


@expect_violation(Promise.EACH_PASS_ONCE)
def lose_the_passes_of_one_partition(evidence, job):
    job.result["history"][0]["partition_map"]["partition_count"] -= 1


@expect_violation(Promise.SAME_REPLAY)
def change_one_replayed_digest(evidence, job):
    job.replay["history"][-2]["weights_digest"] = "0"


@expect_violation(Promise.SAME_REPLAY)
def drop_replay(evidence, job):
    job.result["summary"]["digest_comparable"] = False
    job.replay = None


@expect_violation(Promise.TWO_RACKS)
def store_replicas_in_one_rack(evidence, job):
    evidence.records["racks"] = [{"racks": {audit["machine"]: "rack" for audit in evidence.records["audit"]}}]


@expect_violation(Promise.FIVE_REPLICAS)
def succeed_before_further_replicas(evidence, job):
    success = next(reply for reply in job.get_replies("progress") if reply["body"]["state"] == "succeeded")
    workers = [
        {"name": f"worker-{index}", "machine": f"machine-{index}", "state": "idle"} for index in range(5)
    ]
    evidence.records["fault"].clear()
    evidence.records["request"] += [
        success | {"path": f"/v1/{name}", "body": {name: elements}}
        for name, elements in (("workers", workers), ("users", []))
    ]
    job.first_deletion_request_time = math.inf
    for audit, piece in list_audited_pieces(evidence, job, "model"):
        piece["stored_time"] += 1000 * (audit["machine"] == "machine-0")
    evidence.records["transient_piece"].clear()


@expect_violation(Promise.DATA_NOT_LOST)
def report_lost_weights(evidence, job):
    append_progress(job, data_state="lost")


@expect_violation(Promise.CHANGES_KEPT)
def list_deleted_job(evidence, job):
    times = {"request_time": job.deletion_time + 1, "reply_time": job.deletion_time + 1}
    reply = job.get_replies("progress")[-1] | times
    evidence.records["request"].append(reply | {"path": "/v1/jobs", "body": {"jobs": [reply["body"]]}})


@expect_violation(Promise.EARLY_EXPORT)
def export_weights_of_another_step(evidence, job):
    digests = [entry["weights_digest"] for entry in job.result["history"][:10]]
    export = {"job_id": job.job_id, "end_time": 0, "message": "", "digests": digests}
    evidence.records["early_export"].append(export | {"model_digest": digests[-2]})


@expect_violation(Promise.CONSISTENT_MANIFEST)
def save_last_step_again_without_resumption(evidence, job):
    reply = job.get_replies("checkpoint")[-1]
    job.requests.append(reply | {"body": reply["body"] | {"generation": reply["body"]["generation"] + 1}})


def use_corrected_rows_beyond_the_bound(job):
    def edit_event(event):
        event["oldest_versions"] = dict.fromkeys(
            event["oldest_versions"], event["step"] - job.staleness_bound - 1
        )

    edit_trace_events(job, "use_corrected", edit_event)


def report_younger_corrected_rows(job):
    def edit_event(event):
        event["oldest_versions"] = dict.fromkeys(event["oldest_versions"], event["step"])

    edit_trace_events(job, "use_corrected", edit_event)


def omit_keyframes(job):
    for name in ("send_corrections", "receive_corrections"):
        edit_trace_events(job, name, lambda event: event.update(is_keyframe=event["version"] == 0))


def send_no_corrections(job):
    edit_trace_events(job, "send_corrections", lambda event: event.update(corrected_rows="00"))


def report_fresh_history(job):
    for entry in job.result["history"]:
        entry["max_staleness"] = 0


def run_blocks_on_two_workers(job):
    (_, path), trace = max(job.traces.items(), key=lambda item: sum(1 for _ in item[1].read_lines()))
    job.traces["another-worker", path] = trace


def omit_pass_of_one_block(job):
    edit_trace_events(
        job,
        "use_corrected",
        lambda event: (event["step"] % 10, event["partition"]) == (1, 1) and event.update(event="none"),
    )


# For a job with the corrected exchange and several blocks per worker.
CORRECTED_FALSIFICATIONS = [
    (Promise.TRACED_STALENESS, use_corrected_rows_beyond_the_bound),
    (Promise.TRACE_MATCHES, report_younger_corrected_rows),
    (Promise.TRACE_MATCHES, omit_keyframes),
    (Promise.TRACE_MATCHES, send_no_corrections),
    (Promise.REPORTED_STALENESS, report_fresh_history),
    (Promise.EACH_PASS_ONCE, run_blocks_on_two_workers),
    (Promise.EACH_PASS_ONCE, omit_pass_of_one_block),
]


def export_other_node_embeddings(job):
    job.result["node_embeddings_digest"] = "0"


def omit_best_node_embeddings(job):
    job.result["best_node_embeddings_digest"] = None


def omit_pieces_of_last_block(job):
    suffix = f"-{job.submission['config']['blocks'] - 1}"
    for reply in job.get_replies("checkpoint"):
        reply["body"]["pieces"] = [p for p in reply["body"]["pieces"] if not p["name"].endswith(suffix)]


def lower_error_of_first_evaluation(job):
    next(entry for entry in job.result["history"] if "validation_mae" in entry)["validation_mae"] = 0


# For a forecasting job with node embeddings and a fixed number of blocks.
FORECAST_FALSIFICATIONS = [
    (Promise.NODE_EMBEDDINGS, export_other_node_embeddings),
    (Promise.NODE_EMBEDDINGS, omit_best_node_embeddings),
    (Promise.CONSISTENT_MANIFEST, omit_pieces_of_last_block),
    (Promise.BEST_MODEL, lower_error_of_first_evaluation),
]

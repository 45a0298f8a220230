"""The checks of cache rebuilds, deletions and resources, on constructed records."""

import itertools
import shutil
import time
from types import SimpleNamespace
from unittest.mock import Mock, PropertyMock

import pytest
from promise_checker.auditor import PIECE_HEADER, Auditor
from promise_checker.checks.changes import check_changes
from promise_checker.checks.checkpoints import (
    SavedCheckpoint,
    check_deletions,
    check_survivor_checkpoint,
    compute_deletion_deadline,
    find_checkpoints,
)
from promise_checker.checks.graceful_stops import check_graceful_stops, check_shutdown_times
from promise_checker.checks.holdings import Holdings
from promise_checker.checks.replies import may_conflict
from promise_checker.checks.resources import check_resources
from promise_checker.checks.results import was_cache_lost, was_resized
from promise_checker.evidence import Evidence, JobEvidence, load_records
from promise_checker.local.driver import FaultDriver
from promise_checker.local.network import enter_namespaces
from promise_checker.report import Promise, Report


def make_reply(route, time, **body):
    return {
        "path": f"/v1/jobs/job/{route}",
        "status": 200,
        "request_time": time,
        "reply_time": time,
        "body": body,
    }


@pytest.mark.parametrize(("copy_time", "is_justified"), [(19, False), (21, True)])
def test_only_a_copy_after_the_restart_justifies_a_cache_rebuild(copy_time, is_justified):
    requests = [
        make_reply("progress", 10, saved_step=5, generation=1),
        make_reply(
            "logs", 30, events=[{"time": 20, "message": "generation 2 starts at step 5 on 2 workers"}]
        ),
    ]
    job = JobEvidence("job", {"failure_timeout": 1, "config": {}}, requests=requests)
    copies = [
        SimpleNamespace(name="cache-0", generation=1, machine=machine, stored_time=time)
        for machine, time in (("damaged", 1), ("healthy", copy_time))
    ]
    evidence = SimpleNamespace(
        clock_tolerance=0, find_faults=lambda machine, *_: [{"damages_disk": True}] * (machine == "damaged")
    )

    holdings = SimpleNamespace(by_job_and_step={("job", 5): copies})
    assert was_cache_lost(evidence, holdings, job, 5, 2) == is_justified


@pytest.mark.parametrize(
    ("config", "outage_seconds", "is_justified"),
    [({}, 1, False), ({}, 3, True), ({"rebalance": False}, 19, False), ({"rebalance": False}, 20, True)],
)
def test_only_an_outage_of_the_wait_limit_justifies_a_cache_rebuild(config, outage_seconds, is_justified):
    job = JobEvidence("job", {"failure_timeout": 10, "config": config})
    fault = {"damages_disk": False, "start_time": 2, "end_time": 2 + outage_seconds}
    evidence = SimpleNamespace(clock_tolerance=0, find_faults=lambda *_: [fault])
    copy = SimpleNamespace(name="cache-0", generation=1, machine="absent", stored_time=1)

    holdings = SimpleNamespace(by_job_and_step={("job", 5): [copy]})
    assert was_cache_lost(evidence, holdings, job, 5, 2) == is_justified


@pytest.mark.parametrize(
    ("second_start_time", "is_justified"), [(0, True), (21, True), (22, False), (-2, False)]
)
def test_only_outages_of_both_holders_at_once_justify_a_cache_rebuild(second_start_time, is_justified):
    job = JobEvidence("job", {"failure_timeout": 10, "config": {}})
    faults = [
        {
            "type": "fault",
            "machines": [machine],
            "start_time": time,
            "end_time": time + 3,
            "damages_disk": False,
        }
        for machine, time in (("a", 10), ("b", second_start_time))
    ]
    copies = [SimpleNamespace(name="cache-0", generation=1, machine=name, stored_time=1) for name in "ab"]

    holdings = SimpleNamespace(by_job_and_step={("job", 5): copies})
    assert was_cache_lost(Evidence(faults, 0), holdings, job, 5, 2) == is_justified


@pytest.mark.parametrize(
    ("saved_generation", "next_generation", "start_time", "is_valid"),
    [
        (2, 3, 15, True),
        (2, 3, 18, False),
        (2, 3, 25, False),
        (2, 2, 25, True),
        (2, 1, 15, False),
        (1, 3, 15, False),
    ],
)
def test_only_a_generation_from_before_the_loss_of_the_caches_may_begin_with_stale_rows(
    saved_generation, next_generation, start_time, is_valid
):
    event = {"time": start_time, "message": "generation 3 starts at step 1 on 2 workers"}
    history = [{"generation": number, "max_staleness": 4} for number in (saved_generation, next_generation)]
    job = JobEvidence(
        "job",
        {"failure_timeout": 1, "config": {}},
        result={"history": history},
        requests=[make_reply("logs", 30, events=[event])],
    )
    copies = [
        SimpleNamespace(name="cache-0", generation=2, machine=name, stored_time=1, loss_time=16)
        for name in "ab"
    ]
    holdings = SimpleNamespace(
        by_job_and_step={("job", 1): copies}, transient_by_job_and_step={("job", 1): []}
    )
    evidence = SimpleNamespace(clock_tolerance=0, find_faults=lambda *_: [{"damages_disk": True}])
    checkpoint = SavedCheckpoint("job", [{"step": 1, "generation": 2, "pieces": []}], 20, 20)

    report = Report()
    check_survivor_checkpoint(evidence, holdings, job, checkpoint, report)
    assert (not report.violations) == is_valid


@pytest.mark.parametrize(
    ("update_time", "worker_count", "divergent_generation", "is_justified"),
    [(10, 2, 3, True), (10, 2, 2, False), (21, 2, 3, False), (10, 3, 3, False)],
)
def test_only_an_earlier_update_that_changed_the_worker_count_justifies_a_divergence(
    update_time, worker_count, divergent_generation, is_justified
):
    event = {"time": 20, "message": f"generation 3 starts at step 5 on {worker_count} workers: an update"}
    update = make_reply("update", update_time) | {"request_body": {"workers": worker_count}}
    job = JobEvidence("job", {"workers": 3}, requests=[update, make_reply("logs", 30, events=[event])])
    assert was_resized(job, divergent_generation) == is_justified


@pytest.mark.parametrize(
    ("cancelled_step", "resume_status", "checkpoint_count"), [(9, 200, 2), (9, 409, 1), (5, 200, 1)]
)
def test_only_a_resumption_at_the_last_step_justifies_a_second_manifest(
    cancelled_step, resume_status, checkpoint_count
):
    requests = [
        make_reply("progress", 1, state="cancelled", saved_step=cancelled_step),
        make_reply("checkpoint", 2, step=9, generation=1, is_final=False),
        make_reply("resume", 3) | {"status": resume_status},
        make_reply("checkpoint", 4, step=9, generation=2, is_final=True),
    ]
    assert len(find_checkpoints(JobEvidence("job", {}, requests=requests), 0)) == checkpoint_count


@pytest.mark.parametrize("state", ["succeeded", "running", "cancelled"])
@pytest.mark.parametrize("state_time", [1.5, 3])
@pytest.mark.parametrize(
    ("route", "refusing_states"),
    [("cancel", {"succeeded"}), ("update", {"succeeded", "cancelled"}), ("resume", {"succeeded", "running"})],
)
def test_change_may_be_refused_only_for_the_state_of_the_job(route, refusing_states, state_time, state):
    requests = [make_reply("progress", 1, state="running"), make_reply("progress", state_time, state=state)]
    job = JobEvidence("job", {}, requests=requests)
    refusal = make_reply(route, 2) | {"status": 409}
    assert may_conflict(Evidence([], 0), job, refusal) == (state in refusing_states)


@pytest.mark.parametrize(("worker_count", "list_time"), [(1, 2), (2, 2), (2, 20)])
def test_update_may_be_refused_while_too_few_workers_are_usable(worker_count, list_time):
    job = JobEvidence("job", {"failure_timeout": 3}, requests=[make_reply("progress", 3, state="running")])
    listing = make_request(
        "GET", "/v1/workers", list_time, {"workers": [{"state": "busy"}, {"state": "lost"}]}
    )
    refusal = make_reply("update", 2) | {"status": 409, "request_body": {"workers": worker_count}}
    assert may_conflict(Evidence([listing], 0), job, refusal) == ((worker_count, list_time) == (2, 2))


@pytest.mark.parametrize("is_removal_late", [False, True])
def test_deletion_is_judged_by_the_time_of_the_removal_and_not_of_the_next_scan(tmp_path, is_removal_late):
    directory = tmp_path / "jobs/job"
    directory.mkdir(parents=True)
    path = directory / "unnamed.piece"
    path.write_bytes(PIECE_HEADER.pack(b"HALOPIEC", 1, PIECE_HEADER.size, 5, 1, 0))
    auditor = Auditor(tmp_path, "worker", "machine", tmp_path / "records")
    auditor.record_scans(1)
    checksum = load_records(tmp_path)[0]["pieces"][0]["checksum"]
    path.rename(directory / f"model.step-5.generation-1.{checksum}.piece")
    earlier_time = time.time()
    auditor.record_scans(2)
    shutil.rmtree(directory)
    deadline = earlier_time if is_removal_late else time.time()
    auditor.record_scans(1)
    evidence = Evidence(load_records(tmp_path), 0)
    evidence.jobs["job"] = SimpleNamespace(deletion_time=deadline, submission={"failure_timeout": 0})
    report = Report()

    check_deletions(evidence, Holdings(evidence), report)

    assert report.confirmed_counts[Promise.FILES_DELETED] == (not is_removal_late)
    assert len(report.violations[Promise.FILES_DELETED]) == is_removal_late


@pytest.mark.parametrize(
    ("frozen_worker", "start_time", "end_time", "expected_deadline"),
    [
        ("holder", 90, 170, 230),
        ("holder", 110, 115, 165),
        ("holder", 20, 99, 160),
        ("holder", 161, 200, 160),
        ("other", 90, 170, 160),
    ],
)
def test_deletion_timeout_stops_only_while_the_holder_has_a_frozen_disk(
    frozen_worker, start_time, end_time, expected_deadline
):
    job = SimpleNamespace(deletion_time=100, submission={"failure_timeout": 3})
    copy = SimpleNamespace(worker="holder", stored_time=0)
    freeze = {"frozen_workers": [frozen_worker], "start_time": start_time, "end_time": end_time}
    assert compute_deletion_deadline(job, copy, [freeze]) == expected_deadline


@pytest.mark.parametrize(
    ("seconds", "later_bytes", "is_violation"), [(240, 1e9, False), (240, 2e9, True), (1500, 1e9, True)]
)
def test_only_a_short_soak_lets_a_worker_grow_to_the_size_of_another(seconds, later_bytes, is_violation):
    samples = [
        {
            "time": time,
            "step": 0,
            "nodes": {"worker-0": {"disk_bytes": 1e9}, "worker-1": {"disk_bytes": size}},
        }
        for time, size in ((0, 0), (seconds, later_bytes))
    ]
    report = Report()

    check_resources(SimpleNamespace(records={"resources": samples}), report)

    assert bool(report.violations) == is_violation


def test_checker_fails_without_namespaces_unless_told_to_skip_their_faults(monkeypatch):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(SystemExit, match="--no-namespaces"):
        enter_namespaces()


@pytest.mark.parametrize(
    ("job_state", "worker_state", "affected_machine", "has_finite_backoff", "expected_error"),
    [
        ("queued", "excluded", "b", True, None),
        ("queued", "excluded", "b", False, "the exclusions of b to end"),
        ("queued", "excluded", "a", True, "each job to save"),
        ("queued", "idle", "b", True, "each job to save"),
        ("queued", "lost", "b", True, "each job to save"),
        ("stalled", "excluded", "b", True, "each job to save"),
    ],
)
def test_driver_accepts_only_a_delay_by_exclusions_that_end_by_themselves(
    monkeypatch, job_state, worker_state, affected_machine, has_finite_backoff, expected_error
):
    monkeypatch.setattr("promise_checker.local.driver.RECOVERY_TIMEOUT", 0)
    monkeypatch.setattr("promise_checker.local.driver.MAX_EXCLUSION_BACKOFF", 0)
    workers = [
        {"name": "a", "machine": "a", "state": "idle"},
        {"name": "b", "machine": "b", "state": worker_state},
    ]

    def end_exclusion():
        workers[1]["state"] = "idle"
        delayed.save_count += 2

    def retry_request(method, _):
        if method == "DELETE":
            end_exclusion()
        return SimpleNamespace(body={"workers": workers})

    delayed = Mock(save_count=0, latest_progress={"state": job_state, "requested_workers": 2})
    delayed.restart_progress_timeout.side_effect = end_exclusion if has_finite_backoff else None
    running = Mock(latest_progress={"state": "running"})
    type(running).save_count = PropertyMock(side_effect=itertools.count(step=2))
    cluster = SimpleNamespace(client=SimpleNamespace(retry_request=retry_request))
    driver = FaultDriver(SimpleNamespace(cluster=cluster, random=None), [delayed, running], [], 0)
    driver._affected_machines = {affected_machine}

    if expected_error:
        with pytest.raises(TimeoutError, match=expected_error):
            driver._wait_for_saved_steps()
    else:
        driver._wait_for_saved_steps()
        assert workers[1]["state"] == "idle"


def make_request(method, path, time, body, status=200, request_body=None):
    times = {"request_time": time, "reply_time": time + 1}
    fields = {
        "cluster_id": "",
        "url": "",
        "method": method,
        "path": path,
        "status": status,
        "request_body": request_body,
    }
    return {"type": "request", "body": body} | times | fields


@pytest.mark.parametrize(
    ("list_time", "is_listed", "deletion_status", "is_violation"),
    [
        (10.5, False, 200, False),
        (15, False, 200, True),
        (15, True, 200, False),
        (19.5, False, 200, False),
        (25, True, 200, True),
        (25, True, 503, False),
        (25, False, 503, False),
    ],
)
def test_list_of_users_must_show_each_confirmed_change(list_time, is_listed, deletion_status, is_violation):
    records = [
        make_request("POST", "/v1/users", 10, {"token": ""}, request_body={"name": "ada"}),
        make_request("DELETE", "/v1/users/ada", 20, {}, deletion_status),
        make_request("GET", "/v1/users", list_time, {"users": [{"name": "ada"}] * is_listed}),
    ]
    report = Report()

    check_changes(Evidence(records, 0), report)

    assert bool(report.violations) == is_violation


@pytest.mark.parametrize(
    ("kept_step", "crash_time", "is_violation"), [(5, 0, False), (4, 0, True), (4, 21, False)]
)
def test_only_a_crash_excuses_the_steps_that_a_graceful_stop_loses(kept_step, crash_time, is_violation):
    requests = [
        make_reply("progress", time, generation=generation, step=step) | {"url": ""}
        for time, generation, step in ((19, 1, 3), (20, 1, 5), (23, 2, 6))
    ]
    result = {"history": [{"generation": 1 if step <= kept_step else 2} for step in range(1, 9)]}
    faults = [
        {"type": "fault", "kind": "", "start_time": time, "end_time": time, "is_graceful": is_graceful}
        for time, is_graceful in ((20, True), (crash_time, False))
    ]
    evidence = Evidence(faults, 0)
    evidence.jobs["job"] = JobEvidence("job", {"failure_timeout": 1}, result, requests=requests)
    report = Report()

    check_graceful_stops(evidence, report)

    assert bool(report.violations) == is_violation


@pytest.mark.parametrize(
    ("seconds", "megabits_per_second", "is_violation"),
    [(29, None, False), (31, None, True), (149, 2, False), (151, 2, True), (60, 10, True)],
)
def test_limit_of_a_shutdown_follows_from_its_checkpoint_and_link(seconds, megabits_per_second, is_violation):
    shutdown = {"type": "shutdown", "seconds": seconds, "megabits_per_second": megabits_per_second}
    evidence = Evidence([shutdown], 0)
    requests = [make_reply("checkpoint", 1, pieces=[{"byte_count": 10_000_000}])]
    evidence.jobs["job"] = JobEvidence("job", {"label": "fixed", "failure_timeout": 6}, requests=requests)
    report = Report()

    check_shutdown_times(evidence, report)

    assert bool(report.violations) == is_violation

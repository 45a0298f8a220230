"""The checks of cache rebuilds, deletions and resources, on constructed records."""

import shutil
import time
from types import SimpleNamespace

import pytest
from promise_checker.auditor import PIECE_HEADER, Auditor
from promise_checker.checks.checkpoints import check_deletions, compute_deletion_deadline
from promise_checker.checks.holdings import Holdings
from promise_checker.checks.resources import check_resources
from promise_checker.checks.results import was_cache_lost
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
        make_reply("logs", 30, events=[{"time": 20, "message": "generation 2 starts at step 5"}]),
    ]
    job = JobEvidence("job", {"failure_timeout": 1}, requests=requests)
    copies = [
        SimpleNamespace(name="cache-0", generation=1, machine=machine, stored_time=time)
        for machine, time in (("damaged", 1), ("healthy", copy_time))
    ]
    evidence = SimpleNamespace(
        clock_tolerance=0, find_faults=lambda machine, *_: [{"damages_disk": True}] * (machine == "damaged")
    )

    holdings = SimpleNamespace(by_job_and_step={("job", 5): copies})
    assert was_cache_lost(evidence, holdings, job, 5, 2) == is_justified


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
    ("job_state", "worker_state", "is_blocked"),
    [
        ("queued", "excluded", True),
        ("queued", "idle", False),
        ("queued", "lost", False),
        ("stalled", "excluded", False),
    ],
)
def test_driver_ends_only_exclusions_that_keep_a_job_queued(job_state, worker_state, is_blocked):
    requests = []

    def retry_request(method, path):
        requests.append((method, path))
        return SimpleNamespace(
            body={"workers": [{"machine": "a", "state": "idle"}, {"machine": "b", "state": worker_state}]}
        )

    cluster = SimpleNamespace(client=SimpleNamespace(retry_request=retry_request))
    delayed = SimpleNamespace(latest_progress={"state": job_state, "requested_workers": 2})
    driver = FaultDriver(SimpleNamespace(cluster=cluster, random=None), [delayed, SimpleNamespace()], [], 0)

    assert driver._end_blocking_exclusions([delayed]) == is_blocked
    assert (("DELETE", "/v1/machines/b/drain") in requests) == is_blocked

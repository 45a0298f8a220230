"""Injects every fault once, in runs that can proceed in parallel, and checks every promise."""

import contextlib
import copy
import json
import math
import subprocess
import sys
from pathlib import Path

import pytest
from e2e_support import LocalCluster, make_community_graph, prepare_graph, train_graph, wait_until
from falsifications import CORRECTED_FALSIFICATIONS, FALSIFICATIONS, FORECAST_FALSIFICATIONS
from promise_checker.checker import check_evidence
from promise_checker.checks.traces import check_job_traces
from promise_checker.evidence import Evidence, load_records
from promise_checker.local.fault_catalog import FAULTS, REPEATED_JOB_FAULTS
from promise_checker.local.network import can_create_namespaces

PROCESS_FAULTS = [name for name in REPEATED_JOB_FAULTS if not FAULTS[name].needs_namespaces]
# The faulty worker keeps sending heartbeats.
STALLING_FAULTS = ["cut_worker_from_peers", "hang_training_thread"]
NAMESPACE_FAULTS = [
    name for name in REPEATED_JOB_FAULTS if FAULTS[name].needs_namespaces and name not in STALLING_FAULTS
]


def find_first_step(result, predicate):
    return next((entry["step"] for entry in result["history"] if predicate(entry)), math.inf)


def check_stale_rows(evidence, job, expects_stale_rows):
    """A job that shrinks to one partition during its synchronous start never reads a stale row."""
    reference = evidence.find_result(job.submission["label"], "undisturbed")
    first_stale_step = find_first_step(reference, lambda entry: entry["max_staleness"] > 0)
    assert math.isfinite(first_stale_step) == expects_stale_rows
    first_single_partition_step = find_first_step(
        job.result, lambda entry: entry.get("partition_map", {}).get("partition_count") == 1
    )
    has_stale_rows = job.result["summary"]["max_staleness"] > 0
    assert has_stale_rows == (first_stale_step < first_single_partition_step), job.job_id


def run_checker(output_directory, *flags, expects_stale_rows=True):
    """Returns the disturbed jobs' summaries. pytest shows the faults and the report if this fails."""
    command = [sys.executable, Path(__file__).parent, "run", "--output", output_directory, *map(str, flags)]
    assert subprocess.run(command).returncode == 0
    evidence = Evidence(load_records(output_directory / "records"), 0.001)
    jobs = [job for job in evidence.jobs.values() if job.submission["role"] == "disturbed" and job.result]
    assert jobs
    for job in jobs:
        check_stale_rows(evidence, job, expects_stale_rows)
    return [job.result["summary"] for job in jobs]


def check_reduced_precision(output_directory):
    """The undisturbed job's weights must depend on its precision, so its steps did not fall back to fp32."""
    evidence = Evidence(load_records(output_directory / "records"), 0.001)
    job = next(
        job
        for job in evidence.jobs.values()
        if (job.submission["label"], job.submission["role"]) == ("fixed", "undisturbed")
    )
    reduced_precision = job.submission["config"]["precision"]
    assert reduced_precision in ("int16", "mixed")
    for precision in (reduced_precision, "fp32"):
        config = job.submission["config"] | {"precision": precision}
        flags = [
            f"--{name.replace('_', '-')}={str(value).lower()}"
            for name, value in config.items()
            if value != ""
        ]
        run = train_graph(
            job.submission["dataset"], output_directory / precision, job.submission["workers"], *flags
        )
        has_same_weights = run.read_summary()["weights_digest"] == job.result["summary"]["weights_digest"]
        assert has_same_weights == (precision == reduced_precision)


@pytest.mark.parametrize("seed", range(3))
def test_promises_hold_under_process_and_disk_faults(tmp_path, seed):
    run_checker(tmp_path / "run", "--seed", seed, "--no-namespaces", "--faults", *PROCESS_FAULTS[seed::3])


@pytest.mark.parametrize(("workload", "faults"), [("small", NAMESPACE_FAULTS), ("main", STALLING_FAULTS)])
def test_promises_hold_under_network_cuts_full_disks_and_hangs(tmp_path, workload, faults):
    if not can_create_namespaces():
        pytest.skip("needs the privilege to create network and mount namespaces, and ip, tc and nft")
    run_checker(tmp_path / "run", "--seed", 3, "--workload", workload, "--faults", *faults)


def test_promises_hold_with_int16_and_the_whitened_optimizer(tmp_path):
    config = {"model": "sage", "precision": "int16", "optimizer": "whitened", "learning_rate": 0.002}
    flags = ["--workload", "slow-workers", "--config", json.dumps(config)]
    faults = ["kill_worker", "kill_leader", "drain_without_spare", "lose_cache"]
    run_checker(tmp_path / "run", "--no-namespaces", *flags, "--faults", *faults)
    check_reduced_precision(tmp_path / "run")


def test_promises_hold_for_small_default_jobs(tmp_path):
    flags = [
        "--no-namespaces",
        "--seed",
        2,
        "--config",
        json.dumps({"exchange": "auto", "precision": "auto"}),
    ]
    run_checker(tmp_path / "run", *flags, "--faults", *["kill_worker"] * 3, expects_stale_rows=False)


def test_promises_hold_for_stale_jobs_with_hubs(tmp_path):
    flags = ["--no-namespaces", "--workload", "hubs", "--seed", 7]
    run_checker(tmp_path / "run", *flags, "--faults", "kill_worker", "lose_cache")


def test_promises_hold_for_corrected_jobs_with_the_mixed_format_and_moving_blocks(tmp_path, monkeypatch):
    monkeypatch.setenv("HALOGRAPH_RANDOM_MOVE_SEED", "1")
    # With three layers and dropout, nearly every row is corrected in every step, so keyframes change no age.
    flags = ["--no-namespaces", "--workload", "main", "--config", json.dumps({"steps": 200, "layers": 4})]
    summaries = run_checker(tmp_path / "run", *flags, "--faults", "kill_worker", "lose_cache", "kill_worker")
    assert all((summary["fresh_step_count"], summary["block_count"]) == (0, 12) for summary in summaries)
    check_reduced_precision(tmp_path / "run")
    job = next(
        job
        for job in Evidence(load_records(tmp_path / "run/records"), 0.001).jobs.values()
        if (job.submission["label"], job.submission["role"]) == ("elastic", "disturbed") and job.result
    )
    report = check_job_traces(job)
    assert not report.violations
    assert report.feature_counts["traced moves of blocks"] > 0
    for promise, falsify_job in CORRECTED_FALSIFICATIONS:
        falsified_job = copy.deepcopy(job)
        falsify_job(falsified_job)
        assert promise in check_job_traces(falsified_job).violations, falsify_job.__name__


def test_promises_hold_with_node_embeddings(tmp_path):
    flags = ["--no-namespaces", "--workload", "embeddings"]
    run_checker(tmp_path / "run", *flags, "--faults", "kill_worker", "drain_without_spare", "lose_cache")


def test_promises_hold_for_forecasts_with_node_embeddings_and_moving_blocks(tmp_path, monkeypatch):
    monkeypatch.setenv("HALOGRAPH_RANDOM_MOVE_SEED", "1")
    flags = ["--no-namespaces", "--workload", "forecast", "--faults", "kill_worker"]
    summaries = run_checker(tmp_path / "run", *flags, expects_stale_rows=False)
    assert any(summary["moved_block_count"] > 0 for summary in summaries)
    records = [record for record in load_records(tmp_path / "run/records") if record["type"] != "trace"]
    for promise, falsify_job in FORECAST_FALSIFICATIONS:
        evidence = Evidence(copy.deepcopy(records), 0.001)
        falsify_job(next(job for job in evidence.jobs.values() if job.submission["role"] == "disturbed"))
        assert promise in check_evidence(evidence).violations, falsify_job.__name__


def test_promises_hold_for_background_jobs(tmp_path):
    flags = ["--no-namespaces", "--workload", "background"]
    run_checker(
        tmp_path / "run", *flags, "--faults", "kill_worker", "lose_cache", "kill_worker", "kill_leader"
    )
    check_reduced_precision(tmp_path / "run")


def test_aborted_pass_does_not_change_the_next_generation(tmp_path):
    """With fresh rows, a crash usually aborts the other workers in the middle of a pass."""
    flags = ["--no-namespaces", "--config", json.dumps({"staleness": 1})]
    run_checker(tmp_path / "run", *flags, "--faults", *["kill_worker"] * 6, expects_stale_rows=False)


def test_checker_reports_each_falsified_record(tmp_path):
    flags = ["--no-namespaces", "--replay-all", "--faults", "pause_worker_briefly"]
    flags += ["--config", json.dumps({"exchange": "background", "precision": "int16"})]
    run_checker(tmp_path / "run", *flags)
    records = list(load_records(tmp_path / "run/records"))
    # One disturbed job and its references are enough, and keep each check short.
    jobs = [record for record in records if record["type"] == "job" and record["label"] == "fixed"]
    kept_jobs = jobs[:3]
    assert [job["role"] for job in kept_jobs] == ["undisturbed", "synchronous", "disturbed"]
    job_ids = [job["job_id"] for job in kept_jobs]
    records = [record for record in records if record.get("job_id", job_ids[0]) in job_ids]
    assert not check_evidence(Evidence(records, 0.001)).violations

    for promise, falsify_evidence in FALSIFICATIONS:
        evidence = Evidence(copy.deepcopy(records), 0.001)
        falsify_evidence(evidence, evidence.jobs[job_ids[-1]])
        assert promise in check_evidence(evidence).violations, falsify_evidence.__name__


def test_separate_commands_survive_a_killed_auditor(tmp_path):
    """The procedure for real machines. -S hides NumPy, which those machines may lack."""
    records = tmp_path / "records"
    program = [sys.executable, "-S", Path(__file__).parent]
    dataset = prepare_graph(make_community_graph(node_count=12_000), tmp_path)
    cluster = LocalCluster(tmp_path / "cluster", machines=3)
    with contextlib.ExitStack() as stack:

        def start_command(*arguments):
            process = stack.enter_context(subprocess.Popen([*program, *arguments, "--output", records]))
            stack.callback(process.kill)
            return process

        def start_auditor(name):
            node = cluster.processes[name]
            return start_command(
                "audit", "--directory", node["directory"], "--worker", name, "--machine", node["machine"]
            )

        def start_recorder(role):
            config = {"steps": 1000, "hidden": 16, "threads": 1, "checkpoint_interval": 50}
            config |= {"exchange": "corrected", "rebalance": False, "trace_rows": True}
            flags = ["--cluster", cluster.cluster_file, "--dataset", dataset, "--workers", "2"]
            flags += ["--config", json.dumps(config), "--poll-interval", "0.05"]
            return start_command("record", "--role", role, *flags)

        stack.callback(cluster.stop_cluster, "--timeout", 0)
        cluster.start_cluster()
        auditors = {name: start_auditor(name) for name in cluster.get_process_names("worker")}
        assert start_recorder("undisturbed").wait() == 0
        recorder = start_recorder("disturbed")
        name = "worker-0"
        directory = Path(cluster.processes[name]["directory"])
        wait_until(
            lambda: any(directory.glob("jobs/*/trace.*")) or recorder.poll() is not None, "the job's start"
        )
        auditors[name].kill()
        cluster.kill_process(name)
        cluster.restart_process(name)
        auditors[name] = start_auditor(name)
        assert start_command("note-fault", "--kind", "crash", "--machines", "machine-0").wait() == 0
        assert recorder.wait() == 0
        for auditor in auditors.values():
            auditor.terminate()
            auditor.wait()
    assert subprocess.run([*program, "check", records]).returncode == 0
    late_clocks = json.dumps({node["machine"]: -1000 for node in cluster.processes.values()})
    assert subprocess.run([*program, "check", records, "--clock-offsets", late_clocks]).returncode == 1

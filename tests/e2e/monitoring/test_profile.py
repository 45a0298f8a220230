"""Where a job's time went, through the command, the API, the run directory and Python."""

import json

import halograph
import pytest
from e2e_support import EndlessJob, run_halograph, wait_until


def get_profile(cluster, job_id):
    return cluster.get_json(f"/v1/jobs/{job_id}/profile")


def get_round_counts(profile):
    return {phase["phase"]: phase["round_count"] for phase in profile["phases"]}


def count_passes(profile):
    counts = get_round_counts(profile)
    return counts.get("exact_passes", 0) + counts.get("cached_passes", 0)


def test_every_interface_has_the_same_figures_of_a_finished_job(shared_cluster, small_dataset, tmp_path):
    flags = ["--steps", 40, "--staleness", 0, "--evaluation-interval", 10, "--threads", 1]
    job_id = shared_cluster.submit_job(small_dataset, 4, *flags)
    summary = shared_cluster.finish_job(job_id, tmp_path / "run").read_summary()
    profile = get_profile(shared_cluster, job_id)

    assert summary["profile"] == profile
    assert json.loads(shared_cluster.run_command("profile", job_id, "--json").stdout) == profile
    assert json.loads(run_halograph("profile", tmp_path / "run", "--json").stdout) == profile
    assert halograph.Cluster(shared_cluster.cluster_file).get_job(job_id).get_profile() == profile

    counts = get_round_counts(profile)
    assert counts.pop("checkpoints") >= 1
    single_rounds = {"loading": 1, "setup": 1, "restore": 1, "results": 1}
    assert counts == single_rounds | {"exact_passes": 40, "all_reduces": 40, "evaluations": 3}
    for phase in profile["phases"]:
        assert 0 <= phase["half_seconds"] <= phase["p90_seconds"] <= phase["last_seconds"] + 1e-9
        assert phase["p90_seconds"] == 0 or sum(phase["shares"].values()) == pytest.approx(1)
    passes = next(phase for phase in profile["phases"] if phase["phase"] == "exact_passes")
    assert 0 < passes["limit_seconds"] < passes["last_seconds"]
    assert 4 * passes["sent_bytes_per_worker"] >= summary["bytes_sent"]["boundary"] > 0

    limited = json.loads(run_halograph("profile", tmp_path / "run", "--json", "--network-mbit", 0.001).stdout)
    byte_count = sum(phase["sent_bytes_per_worker"] for phase in profile["phases"])
    assert limited["limit_seconds"] == pytest.approx(byte_count / 125)
    table = run_halograph("profile", tmp_path / "run").stdout
    assert f"{passes['last_seconds']:.2f}" in next(row for row in table.splitlines() if "exact passes" in row)


def test_run_directory_without_a_profile_is_refused(tmp_path):
    (tmp_path / "summary.json").write_text("{}")
    assert "has no profile" in run_halograph("profile", tmp_path, exit_status=1).stderr


def test_rounds_add_up_across_a_change_of_leader_and_a_recovery(start_cluster, small_dataset):
    cluster = start_cluster(machines=4, coordinators=3)
    job = EndlessJob(cluster, small_dataset, 3, "--rebalance", "off")
    job.advance_steps(20)
    cluster.kill_process(cluster.get_json("/v1/health")["leader"])
    step = job.advance_steps(20)["step"]
    profile = get_profile(cluster, job.job_id)
    assert step <= count_passes(profile) <= cluster.get_progress(job.job_id)["step"] + 1

    cluster.kill_process(job.get_workers()[0])
    job.wait_for_fields(recovery_count=1)
    earlier_count = count_passes(get_profile(cluster, job.job_id))
    assert earlier_count >= count_passes(profile)
    wait_until(lambda: count_passes(get_profile(cluster, job.job_id)) > earlier_count, "further passes")
    assert get_round_counts(get_profile(cluster, job.job_id))["restore"] == 2

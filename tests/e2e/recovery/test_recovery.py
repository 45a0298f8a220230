"""Jobs end with the undisturbed run's weights while worker processes and their files fail."""

import json
import os
import resource
import shutil
import signal
import time
from pathlib import Path

import pytest
from e2e_support import RunDirectory, is_process_running, run_halograph, wait_until

WORKER_COUNT = 3
STEP_COUNT = 1500
STALENESS_BOUND = 8
MODEL_FLAGS = ["--hidden", 16, "--dropout", 0.1, "--guard", "off", "--rebalance", "off", "--threads", 1]
CHECKPOINT_FLAGS = ["--checkpoint-interval", 100]


@pytest.fixture(scope="module")
def reference_digest(small_dataset, tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("reference") / "run"
    run_halograph(
        "train",
        small_dataset,
        "--workers",
        WORKER_COUNT,
        "--output",
        output_directory,
        *MODEL_FLAGS,
        "--steps",
        STEP_COUNT,
    )
    return RunDirectory(output_directory).read_digest()


class RunningJob:
    """A job on a cluster of its own, with one worker per machine."""

    def __init__(self, cluster, dataset, output_directory, reference_digest, flags):
        self.cluster = cluster
        self.output_directory = output_directory
        self.reference_digest = reference_digest
        self.job_id = cluster.submit_job(dataset, WORKER_COUNT, *MODEL_FLAGS, *flags)

    def wait_for_progress(self, is_reached):
        return self.cluster.wait_for_progress(self.job_id, is_reached)

    def wait_for_step(self, step):
        return self.wait_for_progress(lambda progress: progress["step"] >= step)

    def wait_for_saved_step(self, step=100):
        return self.cluster.wait_for_saved_step(self.job_id, step)

    def wait_for_state(self, state):
        return self.wait_for_progress(lambda progress: progress["state"] == state)

    def get_worker_name(self, partition):
        return self.cluster.get_progress(self.job_id)["partitions"][partition]["worker"]

    def get_worker_directory(self, name):
        return Path(self.cluster.processes[name]["directory"])

    def get_manifest(self):
        return self.cluster.get_json(f"/v1/jobs/{self.job_id}/checkpoint")

    def get_replica_paths(self, piece_name):
        """By worker name."""
        piece = next(piece for piece in self.get_manifest()["pieces"] if piece["name"] == piece_name)
        return {
            replica["worker"]: self.get_worker_directory(replica["worker"]) / replica["path"]
            for replica in piece["replicas"]
        }

    def stall_job(self):
        """Kills partition 0's worker, so that the saved step stops rising. Returns that worker's name."""
        self.wait_for_saved_step()
        name = self.get_worker_name(0)
        self.cluster.kill_process(name)
        self.wait_for_state("stalled")
        return name

    def finish_job(self):
        """Checks that every step was applied once and within the bound, and returns the summary."""
        run = self.cluster.finish_job(self.job_id, self.output_directory)
        history = run.read_history()
        assert [record["step"] for record in history] == list(range(1, STEP_COUNT + 1))
        assert max(record["max_staleness"] for record in history) == STALENESS_BOUND
        summary = run.read_summary()
        assert summary["optimizer_step_count"] == STEP_COUNT
        return summary

    def assert_reference_result(self):
        summary = self.finish_job()
        assert summary["weights_digest"] == self.reference_digest
        assert summary["cache_rebuild_count"] == 0
        assert summary["digest_comparable"]
        return summary


@pytest.fixture
def start_job(start_cluster, small_dataset, reference_digest, tmp_path_factory):
    def start(*flags, step_count=STEP_COUNT, spare_count=0, failure_timeout=10):
        cluster = start_cluster("--failure-timeout", failure_timeout, machines=WORKER_COUNT + spare_count)
        output_directory = tmp_path_factory.mktemp("output") / "run"
        return RunningJob(
            cluster, small_dataset, output_directory, reference_digest, [*flags, "--steps", step_count]
        )

    return start


def flip_last_bit(path):
    with path.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        last_byte = file.read(1)[0]
        file.seek(-1, os.SEEK_END)
        file.write(bytes([last_byte ^ 1]))


def test_a_killed_and_restarted_worker_resumes_from_the_saved_step(start_job):
    job = start_job(*CHECKPOINT_FLAGS)
    before = job.wait_for_saved_step()
    name = job.get_worker_name(1)
    job.cluster.kill_process(name)
    job.cluster.restart_process(name)
    after = job.wait_for_progress(lambda progress: progress["generation"] > before["generation"])
    assert after["step"] >= after["saved_step"] >= before["saved_step"]
    assert job.assert_reference_result()["recovery_count"] >= 1
    assert RunDirectory(job.output_directory).read_history()[99]["generation"] == before["generation"]


def test_a_worker_killed_before_the_first_checkpoint_restarts_the_job(start_job):
    job = start_job()
    assert job.wait_for_step(10)["saved_step"] is None
    name = job.get_worker_name(1)
    job.cluster.kill_process(name)
    job.cluster.restart_process(name)
    assert job.assert_reference_result()["recovery_count"] >= 1


def test_a_short_pause_makes_the_others_wait_and_causes_no_rollback(start_job):
    job = start_job(*CHECKPOINT_FLAGS, failure_timeout=60)
    job.wait_for_step(50)
    name = job.get_worker_name(1)
    job.cluster.pause_process(name)
    time.sleep(2)
    partitions = job.cluster.get_progress(job.job_id)["partitions"]
    job.cluster.resume_process(name)
    assert abs(partitions[0]["step"] - partitions[2]["step"]) <= 1
    assert partitions[0]["step"] < STEP_COUNT
    assert all(partition["max_staleness"] <= STALENESS_BOUND for partition in partitions)
    assert job.assert_reference_result()["recovery_count"] == 0


def test_a_spare_replaces_a_killed_worker(start_job):
    job = start_job(*CHECKPOINT_FLAGS, spare_count=1)
    job.wait_for_saved_step()
    job.cluster.kill_process(job.get_worker_name(1))
    assert job.assert_reference_result()["recovery_count"] >= 1


def test_a_replaced_worker_that_wakes_up_is_fenced(start_job):
    job = start_job(*CHECKPOINT_FLAGS, spare_count=1, failure_timeout=3)
    generation = job.wait_for_saved_step()["generation"]
    name = job.get_worker_name(1)
    job.cluster.pause_process(name)
    job.wait_for_progress(
        lambda progress: progress["generation"] > generation and progress["state"] == "running"
    )
    job.cluster.resume_process(name)
    job.assert_reference_result()


@pytest.mark.parametrize("is_old_copy", [False, True], ids=["empty", "old"])
def test_a_worker_returns_with_another_directory(start_job, tmp_path, is_old_copy):
    job = start_job(*CHECKPOINT_FLAGS)
    saved_step = job.wait_for_saved_step()["saved_step"]
    name = job.get_worker_name(1)
    directory = job.get_worker_directory(name)
    job.cluster.pause_process(name)
    shutil.copytree(directory, tmp_path / "copy")
    job.cluster.resume_process(name)
    job.wait_for_saved_step(saved_step + 200)
    job.cluster.kill_process(name)
    shutil.rmtree(directory)
    if is_old_copy:
        shutil.copytree(tmp_path / "copy", directory)
    job.cluster.restart_process(name)
    job.assert_reference_result()


def test_every_process_is_killed_at_once(start_job):
    job = start_job(*CHECKPOINT_FLAGS)
    saved_step = job.wait_for_saved_step()["saved_step"]
    for name in job.cluster.processes:
        job.cluster.kill_process(name)
    for name in job.cluster.processes:
        job.cluster.restart_process(name)
    assert job.cluster.get_progress(job.job_id)["saved_step"] >= saved_step
    job.assert_reference_result()


def test_damaged_files_are_replaced_by_their_replicas_at_a_restore(start_job):
    job = start_job(*CHECKPOINT_FLAGS)
    name = job.stall_job()
    for path in job.get_worker_directory(name).glob("jobs/*/cache-*.piece"):
        flip_last_bit(path)
    for path in job.get_worker_directory(name).glob("jobs/*/model.*.piece"):
        os.truncate(path, 50)
    job.cluster.restart_process(name)
    job.assert_reference_result()


def test_caches_are_rebuilt_when_both_replicas_are_gone(start_job):
    job = start_job(failure_timeout=3)
    # With only this checkpoint, none can be committed after the crash.
    job.wait_for_step(100)
    job.cluster.send_request("POST", f"/v1/jobs/{job.job_id}/checkpoint")
    name = job.stall_job()
    saved_step = job.get_manifest()["step"]
    # The leader re-creates a replica as soon as it misses one, and such a copy would outlast the deletion.
    wait_until(lambda: name not in job.get_replica_paths("cache-1"), "the lost replica to be re-created")
    survivors = set(job.cluster.get_process_names("worker")) - {name}
    for survivor in survivors:
        job.cluster.pause_process(survivor)
    for path in job.cluster.directory.glob("worker-*/jobs/*/cache-1.*.piece"):
        path.unlink()
    for survivor in survivors:
        job.cluster.resume_process(survivor)
    job.cluster.restart_process(name)
    summary = job.finish_job()
    assert summary["cache_rebuild_count"] == 1
    assert not summary["digest_comparable"]
    assert RunDirectory(job.output_directory).read_history()[saved_step - 1]["generation"] == 1


@pytest.mark.parametrize(
    "damage_file",
    [flip_last_bit, lambda path: os.truncate(path, 50), os.unlink],
    ids=["flip", "truncate", "delete"],
)
def test_a_damaged_replica_is_noticed_and_recreated(start_job, damage_file):
    job = start_job(step_count=20)
    job.wait_for_state("succeeded")
    path = next(iter(job.get_replica_paths("results-1").values()))
    contents = path.read_bytes()
    damage_file(path)

    def has_two_intact_replicas():
        paths = job.get_replica_paths("results-1").values()
        return sum(path.exists() and path.read_bytes() == contents for path in paths) >= 2

    wait_until(has_two_intact_replicas, "the replica to be re-created")


def test_nothing_is_saved_on_a_disk_that_refuses_writes(start_job):
    job = start_job(*CHECKPOINT_FLAGS, failure_timeout=3)
    job.wait_for_saved_step()
    pid = job.cluster.processes[job.get_worker_name(1)]["pid"]
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (10_000, resource.RLIM_INFINITY))
    progress = job.wait_for_progress(lambda progress: "File too large" in progress["reason"])
    assert progress["saved_step"] < STEP_COUNT
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    job.assert_reference_result()


def test_sigterm_saves_a_checkpoint_before_the_worker_exits(start_job):
    job = start_job()
    step = job.wait_for_step(50)["step"]
    name = job.get_worker_name(1)
    job.cluster.kill_process(name, signal.SIGTERM)
    assert step <= job.cluster.get_progress(job.job_id)["saved_step"] < STEP_COUNT
    job.cluster.restart_process(name)
    job.assert_reference_result()


@pytest.mark.parametrize("coordinator_signal", [signal.SIGTERM, signal.SIGKILL], ids=["terminated", "killed"])
def test_the_archive_carries_a_job_past_the_end_of_an_allocation(start_job, tmp_path, coordinator_signal):
    job = start_job("--archive-directory", tmp_path / "archive")
    step = job.wait_for_step(50)["step"]
    for process in job.cluster.processes.values():
        os.kill(process["pid"], signal.SIGTERM if process["role"] == "worker" else coordinator_signal)
    pids = [process["pid"] for process in job.cluster.processes.values()]
    wait_until(lambda: not any(map(is_process_running, pids)), "every process to exit")
    (checkpoint_directory,) = (tmp_path / "archive" / job.job_id).iterdir()
    archived_step = int(checkpoint_directory.name.split("-")[1])
    assert step <= archived_step < STEP_COUNT

    resumed_job = start_job("--resume-from", tmp_path / "archive")
    resumed_job.assert_reference_result()
    history = RunDirectory(resumed_job.output_directory).read_history()
    assert history[archived_step - 1]["generation"] < history[archived_step]["generation"]


def test_an_exported_checkpoint_continues_on_a_new_cluster(start_job, tmp_path):
    job = start_job(*CHECKPOINT_FLAGS)
    job.wait_for_saved_step()
    job.cluster.run_command("cancel", job.job_id)
    job.cluster.export_job(job.job_id, tmp_path / "exported", "--checkpoint")
    job.cluster.stop_cluster()
    start_job("--resume-from", tmp_path / "exported").assert_reference_result()


def test_only_the_kept_checkpoints_stay_on_disk(start_job, tmp_path):
    job = start_job("--checkpoint-interval", 50, "--keep-checkpoints", 2, "--archive-directory", tmp_path)
    job.assert_reference_result()
    assert len(list((tmp_path / job.job_id).iterdir())) == 2

    def get_stored_steps():
        names = [path.name.split(".") for path in job.cluster.directory.glob("worker-*/jobs/*/*.piece")]
        return {name[1] for name in names if name[0] not in ("manifest", "generation")}

    wait_until(lambda: len(get_stored_steps()) == 2, "older checkpoints to be deleted")
    job.cluster.send_request("DELETE", f"/v1/jobs/{job.job_id}")
    wait_until(
        lambda: not list(job.cluster.directory.glob("worker-*/jobs/*")), "the job's files to be deleted"
    )


def test_each_worker_writes_a_row_trace(start_job):
    job = start_job("--trace-rows", step_count=20)
    job.wait_for_state("succeeded")
    paths = list(job.cluster.directory.glob(f"worker-*/jobs/{job.job_id}/trace.generation-1.*.jsonl"))
    assert len(paths) == WORKER_COUNT
    for path in paths:
        assert len([json.loads(line) for line in path.read_text().splitlines()]) >= 20


def test_two_workers_cannot_share_a_directory(shared_cluster):
    process = shared_cluster.processes["worker-0"]
    result = run_halograph(*process["command"][1:], exit_status=1)
    assert f"in use by process {process['pid']}" in result.stderr

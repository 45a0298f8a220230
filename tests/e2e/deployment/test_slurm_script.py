"""train.sbatch with the real binary and stubs of Slurm's commands. tests/slurm/run.sh uses a real Slurm."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from e2e_support import BINARY, REPOSITORY, RunDirectory, run_halograph, train_graph, wait_until

pytestmark = pytest.mark.private_namespaces

HOSTS = [f"127.0.0.{index}" for index in range(1, 5)]
# The file live-hosts is Slurm's view of the allocation. A node in failed-hosts starts no task.
# The file state-JOB has the state of a job that Slurm knows. A task first runs the file setup-NODE.
STUBS = {
    "srun": """
        hosts=$SLURM_JOB_NODELIST
        while [[ $1 == --* ]]; do
          [[ $1 != --nodelist=* ]] || hosts=${1#*=}
          shift
        done
        trap 'kill -KILL $(jobs -p); wait' TERM
        for host in $hosts; do
          grep -qxF $host failed-hosts && continue
          SLURMD_NODENAME=$host unshare --uts --mount bash -c \\
            'hostname $0 && { [[ ! -e setup-$0 ]] || . setup-$0; } && exec "$@"' $host "$@" &
        done
        wait""",
    "scontrol": """
        case "$1 $2" in
          "show node") echo "NodeName=$3 NodeAddr=${3/alias-/127.0.0.} NodeHostName=$3" ;;
          "show hostnames") printf '%s\\n' $3 ;;
          *) echo $2 >requeued ;;
        esac""",
    "squeue": """
        [[ -z $SQUEUE_PARTITION ]] || exit 0
        [[ $* != *%K* ]] || { cat array-index-$SLURM_JOB_ID 2>/dev/null || echo N/A; exit; }
        [[ $* =~ --jobs=([0-9_]+).*%T ]] || exec cat live-hosts
        [[ ! -e controller-down ]] || { echo "Unable to contact slurm controller" >&2; exit 1; }
        cat state-${BASH_REMATCH[1]} 2>/dev/null || { echo "Invalid job id specified" >&2; exit 1; }""",
    "sleep": "exec /bin/sleep 0.1",
}


@pytest.fixture
def start_allocation(small_dataset, tmp_path):
    """Runs the script in tmp_path. All nodes share one TMPDIR."""
    for name in ("bin", "tmp"):
        (tmp_path / name).mkdir()
    (tmp_path / "bin/halograph").symlink_to(BINARY)
    for name, script in STUBS.items():
        (tmp_path / "bin" / name).write_text(f"#!/bin/bash\n{script}\n")
        (tmp_path / "bin" / name).chmod(0o755)
    (tmp_path / "live-hosts").write_text("\n".join(HOSTS))
    (tmp_path / "failed-hosts").touch()

    @contextlib.contextmanager
    def start_script(restart_count, *flags, hosts=HOSTS, job_id=1, variables=None, **options):
        environment = {
            **os.environ,
            "PATH": f"{tmp_path / 'bin'}:{os.environ['PATH']}",
            "TMPDIR": str(tmp_path / "tmp"),
            "HALOGRAPH_JOIN_TIMEOUT": "2",
            "SLURM_JOB_ID": str(job_id),
            "SLURM_RESTART_COUNT": str(restart_count),
            "SLURM_JOB_NODELIST": " ".join(hosts),
            **(variables or {}),
        }
        command = ["bash", REPOSITORY / "examples/deployment/train.sbatch", small_dataset, "work"]
        command += ["--hidden=8", "--threads=1", *map(str, flags)]
        with subprocess.Popen(
            command, cwd=tmp_path, env=environment, start_new_session=True, **options
        ) as process:
            try:
                yield process
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)

    return start_script


def list_archived_steps(directory):
    return [int(path.name.split("-")[1]) for path in directory.glob("work/archive-1-0/job-*/step-*")]


def test_a_requeued_job_continues_from_its_archive_and_from_no_other_weights(
    start_allocation, small_dataset, tmp_path
):
    initial = train_graph(small_dataset, tmp_path / "initial", 1, "--hidden", 8, "--steps", 1).path
    flags = ("--new-output-layer", "--allow-mismatch", "--checkpoint-interval", 10, "--initial-weights")

    with start_allocation(0, *flags, initial / "model.safetensors", "--steps", 1_000_000) as script:
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        script.send_signal(signal.SIGUSR1)
        assert script.wait() == 0
    assert (tmp_path / "requeued").exists()
    assert list(tmp_path.glob("tmp/*")) == []
    step_count = max(list_archived_steps(tmp_path)) + 5

    with start_allocation(1, *flags, initial / "best_model.safetensors", "--steps", step_count) as script:
        assert script.wait() == 2
    with start_allocation(1, *flags, initial / "model.safetensors", "--steps", step_count) as script:
        assert script.wait() == 0

    history = RunDirectory(tmp_path / "work/run").read_history()
    assert len(history) == step_count
    assert history[0]["generation"] < history[-1]["generation"]
    assert list(tmp_path.glob("tmp/*")) == []


def test_the_replay_of_an_unfinished_job_is_continued_only_within_its_record(
    start_allocation, small_dataset, tmp_path
):
    original = train_graph(small_dataset, tmp_path / "original", 2, "--hidden", 8, "--steps", 20)
    summary = original.read_summary()
    summary |= {"is_finished": False, "config": summary["config"] | {"steps": 30}}
    (original.path / "summary.json").write_text(json.dumps(summary, indent=2))

    for job_id, (step_count, expected_status) in enumerate([(10, 0), (30, 0), (30, 2)], 1):
        flags = ("--replay", original.path, "--steps", step_count)
        with start_allocation(0, *flags, hosts=HOSTS[:2], job_id=job_id) as script:
            assert script.wait() == expected_status
    digest = original.read_digest()
    shutil.rmtree(original.path)
    with start_allocation(0, *flags, hosts=HOSTS[:2], job_id=4) as script:
        assert script.wait() == 2

    assert RunDirectory(tmp_path / "work/run").read_digest() == digest


def wait_for_match(log, pattern):
    return wait_until(lambda: re.search(pattern, Path(log.name).read_text()), f"{pattern!r} in the log")


def wrap_binary(directory, script):
    """Runs `script` before each command of the binary."""
    path = directory / "bin/halograph"
    path.unlink()
    path.write_text(f'#!/bin/bash\n{script}\nexec {BINARY} "$@"\n')
    path.chmod(0o755)


def mount_full_archive(directory):
    archive = directory / "work/archive-1-0"
    archive.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k", "tmpfs", archive], check=True)
    return archive


def fail_first_status_after(directory, command):
    wrap_binary(
        directory,
        f"""[[ $1 != {command} ]] || touch has-run
        if [[ $1 == status && -e has-run ]] && mkdir has-failed 2>/dev/null; then exit 5; fi""",
    )


def test_the_replicas_stay_until_the_saved_step_is_archived(start_allocation, tmp_path):
    fail_first_status_after(tmp_path, "checkpoint")
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 1_000_000)
    with (tmp_path / "log").open("w") as log, start_allocation(0, *flags, stdout=log, stderr=log) as script:
        job_id = wait_for_match(log, r"(job-[0-9a-f]+).*generation 1")[1]
        conflicting_file = tmp_path / "work/archive-1-0" / job_id
        conflicting_file.parent.mkdir(exist_ok=True)
        conflicting_file.touch(exist_ok=False)
        script.send_signal(signal.SIGUSR1)
        saved_step = int(wait_for_match(log, rf"Step (\d+) of job {job_id} is saved")[1])
        wait_for_match(log, "(?s)Waiting for the archive.*Waiting for the archive")
        conflicting_file.unlink()
        assert script.wait() == 0
    assert max(list_archived_steps(tmp_path)) >= saved_step


def test_the_export_of_unarchived_results_is_repeated(start_allocation, tmp_path):
    fail_first_status_after(tmp_path, "export")
    mount_full_archive(tmp_path)
    (tmp_path / "work/run").touch()
    with (tmp_path / "log").open("w") as log, start_allocation(0, "--steps", 2, stderr=log) as script:
        wait_for_match(log, "(?s)Repeating the export.*Repeating the export")
        (tmp_path / "work/run").unlink()
        assert script.wait() == 0
    assert RunDirectory(tmp_path / "work/run").read_summary()["steps"] == 2


def test_the_script_saves_and_requeues_although_its_log_is_full(start_allocation, tmp_path):
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 10)
    with Path("/dev/full").open("w") as log, start_allocation(0, *flags, stdout=log, stderr=log) as script:
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        script.send_signal(signal.SIGUSR1)
        assert script.wait() == 0
    assert (tmp_path / "requeued").exists()


def test_the_highest_step_is_kept_whatever_the_times_of_the_files(start_allocation, tmp_path):
    for time, (allocation, step) in enumerate([(10, 100), (9, 99)]):
        manifest = tmp_path / f"work/archive-1-{allocation}/job-0/step-{step}-generation-1/manifest.0.piece"
        manifest.parent.mkdir(parents=True)
        manifest.touch()
        os.utime(manifest, (time, time))
    with start_allocation(11, "--steps", 200) as script:
        script.wait()
    assert [path.parents[1].name for path in tmp_path.glob("work/archive-*/job-0/step-*")] == ["archive-1-10"]


def write_archive_entry(directory, allocation, step, generation, *piece_names):
    entry = directory / f"work/archive-1-{allocation}/job-0/step-{step:010}-generation-{generation:06}"
    entry.mkdir(parents=True)
    for name in ("manifest", *piece_names):
        (entry / f"{name}.{allocation}.piece").touch()
    return entry


def test_an_unsaved_step_does_not_outrank_a_later_archive_which_gets_the_earlier_history(
    start_allocation, tmp_path
):
    write_archive_entry(tmp_path, 0, 1500, 1, "history-1200")
    write_archive_entry(tmp_path, 0, 113, 2, "history-1", "history-50")
    latest_entry = write_archive_entry(tmp_path, 1, 455, 3, "history-50")
    wrap_binary(tmp_path, '[[ $1 != submit ]] || { echo "$@" >submission; exit 2; }')

    with start_allocation(2) as script:
        assert script.wait(timeout=60) == 2

    assert f"--resume-from {latest_entry}" in (tmp_path / "submission").read_text()
    assert list(tmp_path.glob("work/archive-*")) == [latest_entry.parents[1]]
    assert sorted(path.name for path in latest_entry.glob("h*")) == [
        "history-1.0.piece",
        "history-50.1.piece",
    ]


def test_an_earlier_archive_stays_if_the_later_one_has_other_bytes_for_its_history_piece(
    start_allocation, tmp_path
):
    entries = [write_archive_entry(tmp_path, index, 100 + index, 1 + index) for index in range(2)]
    for entry, text in zip(entries, ("intact", "damaged"), strict=True):
        (entry / "history-1.0.piece").write_text(text)
    wrap_binary(tmp_path, "[[ $1 != submit ]] || exit 2")

    with start_allocation(2) as script:
        assert script.wait(timeout=60) == 2

    assert (entries[0] / "history-1.0.piece").read_text() == "intact"


@pytest.mark.parametrize("end", ["signal", "cancellation", "success"])
def test_a_step_that_one_node_cannot_archive_is_exported(end, start_allocation, tmp_path):
    (tmp_path / f"setup-{HOSTS[-1]}").write_text("mount --bind work work && mount -o remount,bind,ro work")
    wrap_binary(tmp_path, f'[[ $1 != status ]] || {BINARY} "$@" >>statuses')
    flags = ("--steps", 20 if end == "success" else 1_000_000, "--checkpoint-interval", 10)
    with (tmp_path / "statuses").open("w") as log, start_allocation(0, *flags) as script:
        saved_step = int(wait_for_match(log, r'"saved_step": *(\d+),')[1])
        if end == "signal":
            script.send_signal(signal.SIGUSR1)
        elif end == "cancellation":
            job_id = wait_for_match(log, r"job-[0-9a-f]+")[0]
            run_halograph("cancel", job_id, "--cluster", tmp_path / "work/cluster-1-0/cluster.json")
        assert script.wait(timeout=120) == (4 if end == "cancellation" else 0)
    assert max(list_archived_steps(tmp_path)) >= saved_step
    assert list(tmp_path.glob("tmp/*")) == []


@pytest.mark.parametrize("limit_flags", [("--time-limit", "1h"), ("--config", "job.toml")], ids=" ".join)
def test_the_time_limit_counts_the_earlier_allocations_of_the_same_slurm_job(
    limit_flags, start_allocation, tmp_path
):
    (tmp_path / "job.toml").write_text("time_limit = 3600")
    (tmp_path / "live-hosts").write_text("\n".join(HOSTS[:2]))
    wrap_binary(
        tmp_path,
        f"""[[ $1 != submit ]] || echo "${{@: -1}}" >>limits
        [[ $1 != submit || $SLURM_JOB_ID-$SLURM_RESTART_COUNT == 1-0 ]] || exit 2
        if [[ $1 == status ]]; then
          set -o pipefail
          {BINARY} "$@" | sed -E 's/("run_seconds": *)[^,]*/\\1 3000.25/'
          exit
        fi""",
    )
    flags = (*ENDLESS_JOB, *limit_flags)
    with start_allocation(0, *flags, hosts=HOSTS[:2]) as script:
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        script.send_signal(signal.SIGUSR1)
        assert script.wait() == 0
    for restart_count, job_id in ((1, 1), (0, 2)):
        with start_allocation(restart_count, *flags, hosts=HOSTS[:2], job_id=job_id) as script:
            assert script.wait() == 2

    assert (tmp_path / "limits").read_text().split() == [limit_flags[1], "600", limit_flags[1]]


def test_a_crashed_coordinator_is_restarted(start_allocation, tmp_path):
    (tmp_path / "live-hosts").write_text("\n".join(HOSTS[:2]))
    with start_allocation(0, *ENDLESS_JOB, hosts=HOSTS[:2]):
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        (lock_path,) = tmp_path.glob("tmp/*/coordinator/lock")
        os.kill(int(lock_path.read_text()), signal.SIGKILL)
        # One further checkpoint needs no coordinator.
        step = max(list_archived_steps(tmp_path)) + 1000
        wait_until(lambda: max(list_archived_steps(tmp_path), default=0) > step, "later checkpoints")


def test_a_crashed_worker_for_which_a_restarted_coordinator_waits_is_restarted(start_allocation, tmp_path):
    (tmp_path / "live-hosts").write_text("\n".join(HOSTS[:2]))
    with start_allocation(0, *ENDLESS_JOB, hosts=HOSTS[:2]):
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        for role in ("coordinator", "worker"):
            lock_path = tmp_path / f"tmp/halograph-1-0-{HOSTS[0]}/{role}/lock"
            os.kill(int(lock_path.read_text()), signal.SIGKILL)

        step = max(list_archived_steps(tmp_path)) + 1000
        wait_until(lambda: max(list_archived_steps(tmp_path), default=0) > step, "later checkpoints")
    assert not (tmp_path / "requeued").exists()


def test_a_crashed_spare_that_saves_need_is_restarted(start_allocation, tmp_path):
    (tmp_path / "live-hosts").write_text("\n".join(HOSTS[:2]))
    with start_allocation(0, *ENDLESS_JOB, "--workers", 1, hosts=HOSTS[:2]):
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        cluster_file = tmp_path / "work/cluster-1-0/cluster.json"
        workers = json.loads(run_halograph("workers", "--json", "--cluster", cluster_file).stdout)["workers"]
        (spare_name,) = (worker["name"] for worker in workers if worker["state"] == "idle")
        lock_path = tmp_path / f"tmp/halograph-1-0-{spare_name}/worker/lock"
        crashed_process_id = int(lock_path.read_text())
        os.kill(crashed_process_id, signal.SIGKILL)

        wait_until(lambda: int(lock_path.read_text()) != crashed_process_id, "the spare's restart")
        step = max(list_archived_steps(tmp_path), default=0) + 1000
        wait_until(lambda: max(list_archived_steps(tmp_path), default=0) > step, "later checkpoints")
    assert not (tmp_path / "requeued").exists()


def test_a_coordinator_that_crashes_before_a_wait_has_reached_it_is_restarted(start_allocation, tmp_path):
    """That `wait` ends after 3 s, and no other command restarts the coordinator before it has."""
    (tmp_path / "live-hosts").write_text("\n".join(HOSTS[:2]))
    wrap_binary(
        tmp_path,
        f"""[[ $1 != coordinator || ! -e has-crashed || -e has-ended ]] || exit 1
        if [[ $1 == wait && $# == 2 ]] && mkdir has-crashed 2>/dev/null; then
          kill -KILL $(cat tmp/*/coordinator/lock)
          while {BINARY} workers --retry-timeout 0 &>/dev/null; do sleep 1; done
          trap 'touch has-ended' EXIT
          {BINARY} "$@"
          exit
        fi""",
    )
    with start_allocation(0, "--steps", 5, hosts=HOSTS[:2]) as script:
        assert script.wait(timeout=120) == 0
    assert (tmp_path / "has-ended").exists()
    assert not (tmp_path / "requeued").exists()
    assert RunDirectory(tmp_path / "work/run").read_summary()["steps"] == 5


def test_a_lost_cluster_is_requeued_and_its_replicas_can_be_restored(
    start_allocation, small_dataset, tmp_path
):
    (tmp_path / "live-hosts").write_text("\n".join(HOSTS[:2]))
    wrap_binary(
        tmp_path,
        f"""[[ $1 != coordinator || ! -e has-crashed ]] || exit 1
        [[ $1 != status ]] || {BINARY} "$@" >>statuses
        [[ $1 != wait ]] || set -- "$@" --retry-timeout 3""",
    )
    mount_full_archive(tmp_path)
    with (
        (tmp_path / "statuses").open("w") as log,
        start_allocation(0, *ENDLESS_JOB, hosts=HOSTS[:2]) as script,
    ):
        saved_step = int(wait_for_match(log, r'"saved_step": *(\d+),')[1])
        (tmp_path / "has-crashed").touch()
        os.kill(int(next(tmp_path.glob("tmp/*/coordinator/lock")).read_text()), signal.SIGKILL)
        assert script.wait(timeout=120) == 0
    assert (tmp_path / "requeued").exists()

    replicas = tmp_path / "replicas"
    for directory in tmp_path.glob("tmp/*/worker/jobs/job-*"):
        shutil.copytree(directory, replicas, dirs_exist_ok=True)
    step_count = max(
        int(path.name.split(".")[1].removeprefix("step-")) for path in replicas.glob("model.*.piece")
    )
    assert step_count >= saved_step
    flags = ("--resume-from", replicas, "--steps", step_count + 1, "--archive-directory", tmp_path / "other")
    history = train_graph(small_dataset, tmp_path / "restored", 2, *flags).read_history()
    assert history[saved_step - 1]["generation"] < history[-1]["generation"]


def test_the_script_ignores_the_users_variables_and_resolves_the_sites_names(start_allocation, tmp_path):
    hosts = [f"alias-{index}" for index in (1, 2, 3)]
    (tmp_path / "live-hosts").write_text("\n".join(hosts))
    (tmp_path / "token").write_text("of another cluster")
    spine_switches = ",".join(f"spine-switch-{index:x}{index}" for index in range(30))
    for host in hosts:
        (tmp_path / f"setup-{host}").write_text(
            f"export SLURM_TOPOLOGY_ADDR={spine_switches}.leaf.{host[-1]}.{host}"
        )
    wrap_binary(tmp_path, "[[ $1 != worker ]] || echo $HALOGRAPH_RACK >>racks")
    variables = {
        "SQUEUE_PARTITION": "debug",
        "HALOGRAPH_TOKEN_FILE": str(tmp_path / "token"),
        "SLURM_TOPOLOGY_ADDR_PATTERN": "switch.switch.node",
    }
    with start_allocation(0, "--steps", 5, "--workers", 2, hosts=hosts, variables=variables) as script:
        assert script.wait(timeout=120) == 0
    assert RunDirectory(tmp_path / "work/run").read_summary()["workers"] == 2
    assert sorted((tmp_path / "racks").read_text().split()) == ["leaf.1", "leaf.2", "leaf.3"]
    assert not (tmp_path / "requeued").exists()


def test_steps_get_no_option_from_the_allocation_that_submitted_the_job(start_allocation, tmp_path):
    names = ["SLURM_MEM_PER_CPU", "SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_GRES", "SLURM_HINT"]
    (tmp_path / f"setup-{HOSTS[1]}").write_text("compgen -e >>step-variables")
    variables = dict.fromkeys([*names, "SLURM_CONF"], "1")
    with start_allocation(0, "--steps", 2, hosts=HOSTS[:2], variables=variables) as script:
        assert script.wait(timeout=120) == 0
    assert variables.keys() & set((tmp_path / "step-variables").read_text().split()) == {"SLURM_CONF"}


def test_one_node_is_refused(start_allocation):
    with start_allocation(0, hosts=HOSTS[:1]) as script:
        assert script.wait(timeout=60) == 2


def test_another_archive_directory_is_refused(start_allocation):
    with start_allocation(0, "--steps", 1, "--archive-directory", "work/backup") as script:
        assert script.wait(timeout=60) == 2


def test_the_job_starts_without_a_node_that_has_failed(start_allocation, tmp_path):
    (tmp_path / "failed-hosts").write_text(HOSTS[-1])
    with start_allocation(0, "--steps", 5) as script:
        assert script.wait(timeout=120) == 0
    assert RunDirectory(tmp_path / "work/run").read_summary()["steps"] == 5


def test_the_script_requeues_if_failed_nodes_keep_the_cluster_from_forming(start_allocation, tmp_path):
    (tmp_path / "failed-hosts").write_text("\n".join(HOSTS[:3]))
    (tmp_path / "live-hosts").write_text(f"{HOSTS[0]}\n{HOSTS[3]}")
    with start_allocation(0):
        wait_until((tmp_path / "requeued").exists, "the requeue")


def test_another_node_requeues_if_the_first_and_the_last_have_failed(start_allocation, tmp_path):
    (tmp_path / "failed-hosts").write_text(HOSTS[-1])
    with start_allocation(0, "--steps", 1_000_000) as script:
        wait_until(lambda: list(tmp_path.glob("tmp/*/coordinator/etcd*")), "the cluster to start")
        script.kill()
        script.wait()
        (tmp_path / "live-hosts").write_text("\n".join(HOSTS[1:-1]))
        wait_until((tmp_path / "requeued").exists, "the requeue")


def test_the_script_requeues_if_the_quorum_is_lost_soon_after_the_submission(start_allocation, tmp_path):
    wrap_binary(
        tmp_path,
        f"""
        case "$1 $3" in
          "coordinator coordinator-"[12]) echo $$ >>coordinator-pids ;;
          "status --json")
            xargs -r kill -KILL <coordinator-pids
            : >coordinator-pids
            echo {HOSTS[0]} >live-hosts
            set -- "$@" --retry-timeout 1 ;;
        esac
        """,
    )
    with start_allocation(0, "--steps", 1_000_000):
        wait_until((tmp_path / "requeued").exists, "the requeue")


def test_the_claim_of_an_export_on_a_failed_node_does_not_block_the_results(start_allocation, tmp_path):
    strace = "strace -o trace --trace=flock --inject=flock:error=ENOSYS"
    wrap_binary(tmp_path, f'[[ $1 != export ]] || exec {strace} {BINARY} "$@"')
    claim = tmp_path / "work/run/.halograph-staging/lock.claim.00,other-boot,1,1,1,other-host"
    claim.parent.mkdir(parents=True)
    claim.touch()
    with start_allocation(0, "--steps", 5, hosts=HOSTS[:2]) as script:
        assert script.wait(timeout=120) == 0
    assert "(INJECTED)" in (tmp_path / "trace").read_text()


def test_a_job_on_two_nodes_succeeds(start_allocation, tmp_path):
    with start_allocation(0, "--steps", 5, hosts=HOSTS[:2]) as script:
        assert script.wait(timeout=120) == 0
    assert RunDirectory(tmp_path / "work/run").read_summary()["steps"] == 5


@pytest.mark.parametrize(("hosts", "rebalance"), [(HOSTS[:2], "on"), (HOSTS, "off")])
def test_the_script_requeues_if_the_job_cannot_continue_without_a_node(
    start_allocation, tmp_path, hosts, rebalance
):
    wrap_binary(tmp_path, '[[ $1 != worker ]] || echo $$ >"worker-$(uname -n)"')
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 10, "--rebalance", rebalance)
    with start_allocation(0, *flags, hosts=hosts) as script:
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        os.kill(int((tmp_path / f"worker-{hosts[-1]}").read_text()), signal.SIGKILL)
        (tmp_path / "live-hosts").write_text("\n".join(hosts[:-1]))
        assert script.wait(timeout=60) == 0
    assert (tmp_path / "requeued").exists()
    assert list_archived_steps(tmp_path)


def test_the_script_requeues_if_the_job_cannot_continue_without_a_crashed_worker(start_allocation, tmp_path):
    wrap_binary(tmp_path, '[[ $1 != worker ]] || echo $$ >"worker-$(uname -n)"')
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 10, "--rebalance", "off")
    with start_allocation(0, *flags) as script:
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        os.kill(int((tmp_path / f"worker-{HOSTS[-1]}").read_text()), signal.SIGKILL)
        assert script.wait(timeout=60) == 0
    assert (tmp_path / "requeued").exists()


def test_a_stalled_job_keeps_its_allocation_while_its_saved_step_is_not_archived(start_allocation, tmp_path):
    wrap_binary(
        tmp_path,
        f"""[[ $1 != worker ]] || echo $$ >"worker-$(uname -n)"
        [[ $1 != status ]] || {BINARY} "$@" >>statuses""",
    )
    mount_full_archive(tmp_path)
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 10, "--rebalance", "off")
    with (tmp_path / "statuses").open("w") as log, start_allocation(0, *flags):
        wait_for_match(log, r'"saved_step": *\d')
        os.kill(int((tmp_path / f"worker-{HOSTS[-1]}").read_text()), signal.SIGKILL)
        (tmp_path / "live-hosts").write_text("\n".join(HOSTS[:-1]))
        wait_until(
            lambda: (tmp_path / "requeued").exists() or Path(log.name).read_text().count('"stalled"') > 7,
            "8 polls of the stalled job",
        )
        assert not (tmp_path / "requeued").exists()
        assert list(tmp_path.glob("tmp/*/worker/jobs/*/model.*.piece"))


@pytest.mark.parametrize(("hosts", "crash_count"), [(HOSTS[:2], 1), (HOSTS, 1), (HOSTS, 3), (HOSTS, 4)])
def test_a_stalled_job_is_requeued_with_its_saved_step_once_the_archive_has_space(
    start_allocation, tmp_path, hosts, crash_count
):
    wrap_binary(
        tmp_path,
        f"""[[ $1 != worker ]] || echo $$ >"worker-$(uname -n)"
        [[ $1 != status ]] || {BINARY} "$@" >>statuses""",
    )
    archive = mount_full_archive(tmp_path)
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 10, "--rebalance", "off")
    with (tmp_path / "statuses").open("w") as log, start_allocation(0, *flags, hosts=hosts) as script:
        wait_for_match(log, r'"saved_step": *\d')
        for host in hosts[-crash_count:]:
            os.kill(int((tmp_path / f"worker-{host}").read_text()), signal.SIGKILL)
        (tmp_path / "live-hosts").write_text("\n".join(hosts[:-1]))
        saved_step = int(wait_for_match(log, r'(?s)"stalled".*"saved_step": *(\d+),')[1])
        subprocess.run(["mount", "-o", "remount,size=100m", archive], check=True)
        wait_until((tmp_path / "requeued").exists, "the requeue")
        assert script.wait() == 0
    archived_step = max(list_archived_steps(tmp_path))
    assert archived_step >= saved_step

    with start_allocation(1, "--steps", archived_step + 5, hosts=hosts):
        wait_until((tmp_path / "work/run/summary.json").exists, "the results")
    history = RunDirectory(tmp_path / "work/run").read_history()
    assert len(history) == archived_step + 5
    assert history[archived_step - 1]["generation"] < history[archived_step]["generation"]


def test_a_job_whose_workers_always_crash_is_requeued_only_twice(start_allocation, tmp_path):
    wrap_binary(tmp_path, '[[ $1 != worker ]] || echo $$ >"worker-$(uname -n)"')
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 1_000_000)
    for restart_count, expected_status in enumerate([0, 0, 75]):
        (tmp_path / "requeued").unlink(missing_ok=True)
        with (
            (tmp_path / "log").open("w") as log,
            start_allocation(restart_count, *flags, stderr=log) as script,
        ):
            wait_for_match(log, r"running .* step")
            for host in HOSTS:
                os.kill(int((tmp_path / f"worker-{host}").read_text()), signal.SIGKILL)
            assert script.wait(timeout=120) == expected_status
        assert (tmp_path / "requeued").exists() == (expected_status == 0)


ENDLESS_JOB = ("--steps", 1_000_000, "--checkpoint-interval", 10)


def run_refused_allocation(start_allocation, **options):
    """Returns the error of job 2."""
    with start_allocation(
        0, "--steps", 1, hosts=HOSTS[2:], job_id=2, stderr=subprocess.PIPE, text=True, **options
    ) as script:
        assert script.wait(timeout=60) == 2
        return script.stderr.read()


def test_a_work_directory_is_refused_until_its_job_has_ended(start_allocation, tmp_path):
    (tmp_path / "state-1").write_text("RUNNING")
    with start_allocation(0, *ENDLESS_JOB, hosts=HOSTS[:2]) as script:
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        for variables in (None, {"SQUEUE_PARTITION": "debug"}):
            assert "in use by Slurm job 1 (RUNNING)" in run_refused_allocation(
                start_allocation, variables=variables
            )
        script.send_signal(signal.SIGUSR1)
        assert script.wait() == 0

    for state in ("COMPLETING", "PENDING"):
        (tmp_path / "state-1").write_text(state)
        assert f"({state})" in run_refused_allocation(start_allocation)
    (tmp_path / "state-1").write_text("CANCELLED")
    (tmp_path / "controller-down").touch()
    assert "Unable to contact" in run_refused_allocation(start_allocation)
    (tmp_path / "controller-down").unlink()
    other_cluster = {"SLURM_CLUSTER_NAME": "other"}
    assert "another cluster" in run_refused_allocation(start_allocation, variables=other_cluster)
    assert sorted(path.name for path in tmp_path.glob("work/[!.]*")) == ["archive-1-0", "cluster-1-0"]

    # Job 2 releases the directory, so job 3 needs no answer from its cluster.
    step_count = max(list_archived_steps(tmp_path))
    for job_id, variables in [(2, None), (3, other_cluster)]:
        step_count += 5
        options = {"hosts": HOSTS[:2], "job_id": job_id, "variables": variables}
        with start_allocation(0, "--steps", step_count, **options) as script:
            assert script.wait(timeout=120) == 0
        assert len(RunDirectory(tmp_path / "work/run").read_history()) == step_count


def test_only_one_of_two_simultaneous_array_tasks_takes_over_a_work_directory(start_allocation, tmp_path):
    (tmp_path / "work/.owners").mkdir(parents=True)
    (tmp_path / "work/.owners/1").symlink_to(f":{os.getuid()}:99")
    # Both tasks have found that job 99 has ended before either creates its link.
    (tmp_path / "bin/ln").write_text(
        "#!/bin/bash\ntouch ready-$SLURM_JOB_ID\n"
        'until [[ -e ready-1 && -e ready-2 ]]; do sleep 1; done\nexec /bin/ln "$@"\n'
    )
    (tmp_path / "bin/ln").chmod(0o755)
    with contextlib.ExitStack() as stack:
        scripts = {}
        for task_id, hosts in [(1, HOSTS[:2]), (2, HOSTS[2:])]:
            (tmp_path / f"state-1_{task_id}").write_text("RUNNING")
            (tmp_path / f"array-index-{task_id}").write_text(str(task_id))
            variables = {"SLURM_ARRAY_JOB_ID": "1", "SLURM_ARRAY_TASK_ID": str(task_id)}
            scripts[task_id] = stack.enter_context(
                start_allocation(0, *ENDLESS_JOB, hosts=hosts, job_id=task_id, variables=variables)
            )
        wait_until(lambda: any(script.poll() == 2 for script in scripts.values()), "the refusal of a task")
        (owner_id,) = (task_id for task_id, script in scripts.items() if script.poll() is None)
        wait_until(lambda: list(tmp_path.glob("work/archive-*/job-*/step-*")), "an archived checkpoint")
        assert [path.name for path in tmp_path.glob("work/cluster-*")] == [f"cluster-{owner_id}-0"]
        scripts[owner_id].send_signal(signal.SIGUSR1)
        assert scripts[owner_id].wait() == 0
    assert (tmp_path / "requeued").read_text() == f"1_{owner_id}\n"


def test_a_job_that_an_array_task_submitted_requeues_itself(start_allocation, tmp_path):
    variables = {"SLURM_ARRAY_JOB_ID": "70", "SLURM_ARRAY_TASK_ID": "3"}
    with start_allocation(0, *ENDLESS_JOB, hosts=HOSTS[:2], variables=variables) as script:
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        script.send_signal(signal.SIGUSR1)
        assert script.wait() == 0
    assert (tmp_path / "requeued").read_text() == "1\n"


def test_a_script_that_outlives_its_allocation_does_not_disturb_the_next(start_allocation, tmp_path):
    with start_allocation(0, *ENDLESS_JOB, hosts=HOSTS[:2]) as old_script:
        wait_until(lambda: list_archived_steps(tmp_path), "an archived checkpoint")
        os.killpg(old_script.pid, signal.SIGSTOP)
        with start_allocation(1, *ENDLESS_JOB, hosts=HOSTS[2:]):
            credentials = tmp_path / "work/cluster-1-1/cluster.json"
            wait_until(credentials.exists, "the next cluster")
            os.killpg(old_script.pid, signal.SIGCONT)
            old_script.send_signal(signal.SIGUSR1)
            assert old_script.wait(timeout=60) == 2
            assert credentials.exists()
            assert not (tmp_path / "requeued").exists()


def test_results_without_an_archive_are_not_replaced_by_another_job(
    start_allocation, small_dataset, tmp_path
):
    run = train_graph(small_dataset, tmp_path / "work/run", 1, "--steps", 2)
    assert "holds the results" in run_refused_allocation(start_allocation)
    assert run.read_summary()["steps"] == 2

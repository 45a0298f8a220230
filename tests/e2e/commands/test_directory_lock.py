"""Commands that compete for one directory. strace stops the first at a system call."""

import contextlib
import errno
import fcntl
import os
import shutil
import signal
import subprocess

import pytest
from e2e_support import BINARY, run_halograph, wait_until
from halograph.dataset import make_conversion_directory

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")

NO_FLOCK_FLAG = "--inject=flock:error=ENOSYS"


@contextlib.contextmanager
def start_stopped_command(system_calls, trace_path, *arguments, has_flock=True):
    """Yields the process once the first of its `system_calls` has stopped it."""
    trace_path.touch()
    strace = ["strace", "-o", trace_path, f"--trace={system_calls},flock"]
    strace += [] if has_flock else [NO_FLOCK_FLAG]
    command = [*strace, f"--inject={system_calls}:signal=SIGSTOP:when=1", BINARY, *arguments]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, start_new_session=True) as process:
        try:
            wait_until(lambda: "stopped by SIGSTOP" in trace_path.read_text(), f"the first {system_calls}")
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_the_lock_of_an_unlinked_file_does_not_count(small_dataset, tmp_path):
    lock_path = tmp_path / ".dataset.partial/lock"
    arguments = ("prepare", small_dataset.parent / "input", "--output", tmp_path / "dataset")
    with start_stopped_command("flock", tmp_path / "trace", *arguments) as process:
        lock_path.unlink()
        with lock_path.open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            os.killpg(process.pid, signal.SIGCONT)
            assert "another process is writing" in process.stderr.read()


@pytest.mark.parametrize("command", ["init", "rotate"])
def test_only_one_command_at_a_time_writes_credentials(command, tmp_path):
    directory = tmp_path / "lab"
    arguments = ("cluster", "init", "--directory", directory, "--coordinator=a,b,c", "--dataset-root=/data")
    if command == "rotate":
        run_halograph(*arguments)
        arguments = ("cluster", "rotate", "--directory", directory, "--token")

    with start_stopped_command("/^rename", tmp_path / "trace", *arguments) as process:
        assert "is in use by process" in run_halograph(*arguments, exit_status=1).stderr
        os.killpg(process.pid, signal.SIGCONT)
        assert process.wait() == 0

    assert list(directory.glob(".*")) == []


def run_without_flock(trace_path, *arguments):
    command = ["strace", "-o", trace_path, "--trace=flock", NO_FLOCK_FLAG, BINARY, *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def list_init_arguments(directory):
    return ("cluster", "init", "--directory", directory, "--coordinator=a,b,c", "--dataset-root=/data")


@pytest.mark.parametrize("end_signal", [signal.SIGCONT, signal.SIGKILL])
def test_without_flock_a_lock_lasts_as_long_as_its_process(end_signal, tmp_path):
    directory = tmp_path / "lab"
    arguments = list_init_arguments(directory)
    with start_stopped_command("/^rename", tmp_path / "trace", *arguments, has_flock=False) as process:
        assert "is in use by process" in run_without_flock(tmp_path / "second", *arguments).stderr
        os.killpg(process.pid, end_signal)
        process.wait()

    if end_signal == signal.SIGKILL:
        assert run_without_flock(tmp_path / "third", *arguments).returncode == 0
    assert (directory / "cluster.json").exists()
    assert not (directory / ".credentials-lock").exists()


@pytest.mark.parametrize("is_own_host", [False, True])
def test_without_flock_only_a_reboot_of_this_host_ends_a_claim_of_another_boot(is_own_host, tmp_path):
    host_name = os.uname().nodename if is_own_host else "other-host"
    claim = tmp_path / f"lab/.credentials-lock/lock.claim.00,other-boot,1,{os.getpid()},1,{host_name}"
    claim.parent.mkdir(parents=True)
    claim.touch()

    result = run_without_flock(tmp_path / "trace", *list_init_arguments(tmp_path / "lab"))

    assert (result.returncode == 0, f"delete {claim}" in result.stderr) == (is_own_host, not is_own_host)


def test_without_flock_two_conversions_in_python_share_no_files(monkeypatch, tmp_path):
    def refuse_flock(*_arguments):
        raise OSError(errno.ENOSYS, "flock")

    monkeypatch.setattr(fcntl, "flock", refuse_flock)
    with make_conversion_directory(tmp_path / "dataset") as first_directory:
        (first_directory / "features.npy").touch()
        with make_conversion_directory(tmp_path / "dataset") as second_directory:
            assert list(second_directory.iterdir()) == []
        assert (first_directory / "features.npy").exists()


@pytest.mark.parametrize(
    "is_claim_deleted",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="the other host cannot be asked")),
    ],
)
def test_without_flock_a_run_of_a_failed_host_resumes_on_another(is_claim_deleted, small_dataset, tmp_path):
    train = ("train", small_dataset, "--workers=1", "--threads=1", "--steps=2", "--output", tmp_path / "run")
    blocking_file = tmp_path / "run/.halograph-staging"  # The failed export leaves the run unfinished.
    blocking_file.parent.mkdir()
    blocking_file.touch()
    run_halograph(*train, exit_status=1)
    blocking_file.unlink()
    for name in ["cluster/worker-0", "cluster/coordinator-0", *([] if is_claim_deleted else ["."])]:
        (tmp_path / "run/.halograph" / name / "lock.claim.00,other-boot,1,1,1,other-host").touch()

    result = run_without_flock(tmp_path / "trace", *train)

    assert (result.returncode, "Resuming from step" in result.stderr) == (0, True), result.stderr

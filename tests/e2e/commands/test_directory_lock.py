"""Commands that compete for one directory. strace stops the first at a system call."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess

import pytest
from e2e_support import BINARY, run_halograph, wait_until

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")


@contextlib.contextmanager
def start_stopped_command(system_calls, trace_path, *arguments):
    """Yields the process once the first of its `system_calls` has stopped it."""
    trace_path.touch()
    strace = ["strace", "-o", trace_path, f"--trace={system_calls}"]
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

"""A lock file that its holder unlinks between another process's open and flock."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess

import pytest
from e2e_support import BINARY, wait_until


@pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")
def test_the_lock_of_an_unlinked_file_does_not_count(small_dataset, tmp_path):
    trace_path, lock_path = tmp_path / "trace", tmp_path / ".dataset.partial/lock"
    trace_path.touch()
    strace = ["strace", "-o", trace_path, "--trace=flock", "--inject=flock:signal=SIGSTOP:when=1"]
    command = [*strace, BINARY, "prepare", small_dataset.parent / "input", "--output", tmp_path / "dataset"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, start_new_session=True) as process:
        try:
            wait_until(lambda: "stopped by SIGSTOP" in trace_path.read_text(), "the first flock")
            lock_path.unlink()
            with lock_path.open("w") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                os.killpg(process.pid, signal.SIGCONT)
                assert "another process is writing" in process.stderr.read()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

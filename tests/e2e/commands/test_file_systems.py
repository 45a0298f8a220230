"""Commands on file systems that lack an operation. strace makes the system call fail."""

import shutil
import subprocess

import pytest
from e2e_support import BINARY, RunDirectory

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")


@pytest.mark.parametrize(("call", "error"), [("flock", "ENOSYS"), ("flock", "ENOLCK"), ("fsync", "EINVAL")])
def test_prepare_and_export_tolerate_the_error(shared_cluster, small_dataset, tmp_path, call, error):
    def run_with_error(*arguments):
        flags = ["-f", "-o", tmp_path / "trace", f"--trace={call}", f"--inject={call}:error={error}"]
        if call == "fsync":  # Only that of a directory.
            flags += ["-P", tmp_path, "-P", tmp_path / "run"]
        subprocess.run(["strace", *flags, BINARY, *arguments], check=True)
        assert "(INJECTED)" in (tmp_path / "trace").read_text()

    run_with_error("prepare", small_dataset.parent / "input", "--output", tmp_path / "dataset")
    job_id = shared_cluster.submit_job(tmp_path / "dataset", 2, "--steps", 2, "--threads", 1)
    shared_cluster.run_command("wait", job_id)
    run_with_error("export", job_id, "--output", tmp_path / "run", "--cluster", shared_cluster.cluster_file)
    assert RunDirectory(tmp_path / "run").read_summary()["steps"] == 2

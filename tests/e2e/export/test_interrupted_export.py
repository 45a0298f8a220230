"""An export that is killed, or gets an error, at any of its file operations. strace injects the fault."""

import itertools
import shutil
import subprocess
import uuid

import pytest
from e2e_support import BINARY, run_halograph

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")

# A kill before each call of these visits every state of the directory's entries.
CALLS = ["mkdir", "symlink", "rename", "renameat2", "unlink", "unlinkat", "rmdir", "fsync"]


def read_visible_files(directory):
    """Follows symbolic links, as a reader does."""
    paths = [*directory.glob("[!.]*"), *(directory / "checkpoint").glob("*")]
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths if path.is_file()}


@pytest.fixture(scope="module")
def exports(shared_cluster, small_dataset, tmp_path_factory):
    """A job's ID, an earlier export with a file that the present one lacks, and the present one."""
    directory = tmp_path_factory.mktemp("exports")
    job_id = shared_cluster.submit_job(small_dataset, 1, "--steps", 2, "--hidden", 8, "--threads", 1)
    old = shared_cluster.finish_job(job_id, directory / "old", "--checkpoint", "--scores")
    shared_cluster.run_command("resume", job_id, "--steps", 4)
    return job_id, old.path, shared_cluster.finish_job(job_id, directory / "new", "--checkpoint").path


@pytest.mark.parametrize(
    ("fault", "situation"),
    [
        ("signal=SIGKILL", "replacement"),
        ("signal=SIGKILL", "first export"),
        ("signal=SIGKILL", "replacement without RENAME_EXCHANGE"),
        ("error=EIO", "replacement"),
    ],
)
def test_a_fault_at_any_file_operation_leaves_the_old_or_the_new_result(
    fault, situation, shared_cluster, exports, tmp_path
):
    job_id, old, new = exports
    run = tmp_path / "run"
    export = ("export", job_id, "--checkpoint", "--output", run, "--cluster", shared_cluster.cluster_file)
    export += ("--token-file", tmp_path / "token")
    has_exchange = "RENAME_EXCHANGE" not in situation
    results = [{} if situation == "first export" else read_visible_files(old), read_visible_files(new)]
    seen_results = set()

    def check_fault(call, index):
        """Returns False if the export makes fewer than `index` such calls."""
        shutil.rmtree(run, ignore_errors=True)
        if results[0]:
            shutil.copytree(old, run)
        flags = [
            "-o",
            tmp_path / "trace",
            f"--trace={call},renameat2",
            f"--inject={call}:{fault}:when={index}",
        ]
        flags += [] if has_exchange else ["--inject=renameat2:error=EINVAL"]
        exit_status = subprocess.run(["strace", *flags, BINARY, *export], capture_output=True).returncode
        if not has_exchange and not (run / "summary.json").exists():
            # A reader restores the result, also one that then refuses its other arguments.
            submit = ("submit", "none", "--resume-from", run, "--layers", "invalid")
            assert "layers" in shared_cluster.run_command(*submit, exit_status=1).stderr
        files = read_visible_files(run)
        is_whole = files in (results[1:] if exit_status == 0 else results)
        assert is_whole, f"call {index} of {call} left {sorted(files)}"
        if exit_status != 0:
            seen_results.add(results.index(files))

        run_halograph(*export)
        assert read_visible_files(run) == results[1]
        assert not any(path.is_symlink() or path.name.startswith(".") for path in run.iterdir())
        trace = (tmp_path / "trace").read_text().splitlines()
        return sum(line.startswith(f"{call}(") for line in trace) >= index

    for call in CALLS:
        # Each killed export leaves a lease, and one user may hold only 64.
        (tmp_path / "token").write_text(shared_cluster.run_command("user", "add", uuid.uuid4().hex).stdout)
        for index in itertools.count(1):
            if (call == "renameat2" and not has_exchange) or not check_fault(call, index):
                break

    assert seen_results == {0, 1}


def test_the_staged_checkpoint_of_a_killed_export_of_release_0_2_0_is_restored(
    shared_cluster, exports, small_dataset, tmp_path
):
    _, old, new = exports
    shutil.copy(old / "model.safetensors", tmp_path)
    shutil.copytree(new, tmp_path / ".halograph-staging/files")

    shared_cluster.run_command("wait", shared_cluster.submit_job(small_dataset, 1, "--resume-from", tmp_path))

    assert read_visible_files(tmp_path) == read_visible_files(new)

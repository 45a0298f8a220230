"""Commands with another etcd, on a larger host, and on file systems that lack an operation."""

import os
import shutil
import subprocess

import pytest
from e2e_support import BINARY, RunDirectory, run_halograph, train_graph

AFFINITY_MOCK_SOURCE = """
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int sched_getaffinity(pid_t process_id, size_t byte_count, void* mask) {
  if (byte_count < 3000 / 8) { errno = EINVAL; return -1; }
  memset(mask, 0, byte_count);
  return syscall(SYS_sched_getaffinity, process_id, byte_count, mask) < 0 ? -1 : 0;
}
"""
# A mount of an object store supports neither operation on its files.
FILE_SYSTEM_MOCK_SOURCE = """
#include <errno.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#ifdef MOCK_ftruncate
int ftruncate(int descriptor, off_t size) { return errno = EPERM, -1; }
#else
void* mmap(void* address, size_t size, int protection, int flags, int descriptor, off_t offset) {
  if (descriptor >= 0 && (flags & MAP_SHARED)) return errno = ENODEV, MAP_FAILED;
  return (void*)syscall(SYS_mmap, address, size, protection, flags, descriptor, offset);
}
#endif
"""


@pytest.fixture
def wrap_etcd(tmp_path, monkeypatch):
    """The function makes etcd run a shell script first."""

    def write_program(script):
        program = tmp_path / "bin/etcd"
        program.parent.mkdir()
        program.write_text(f'#!/bin/bash\n{script}\nexec {shutil.which("etcd")} "$@"\n')
        program.chmod(0o755)
        monkeypatch.setenv("PATH", str(program.parent), prepend=os.pathsep)

    return write_program


def test_etcd_needs_no_flag_max_snapshots(wrap_etcd, small_dataset, tmp_path):
    wrap_etcd('[[ "$*" != *--max-snapshots* ]] || exit 2')
    assert train_graph(small_dataset, tmp_path / "run", 1, "--steps", 2).read_summary()["steps"] == 2


def test_the_error_shows_why_etcd_cannot_start(wrap_etcd, small_dataset, tmp_path):
    wrap_etcd("echo the cause of the failure >&2; exit 2")
    train = ("train", small_dataset, "--workers", 1, "--output", tmp_path / "run")
    assert "the cause of the failure" in run_halograph(*train, exit_status=1, timeout=60).stderr


@pytest.mark.parametrize("version", ["3.2.26", "2.3.8"])
def test_the_error_names_an_unsupported_version_of_etcd(version, wrap_etcd, small_dataset, tmp_path):
    wrap_etcd(f'[[ $1 != --version ]] || exec echo "etcd Version: {version}"; echo usage >&2; exit 2')
    train = ("train", small_dataset, "--workers", 1, "--output", tmp_path / "run")
    assert f"is etcd {version}, expected 3.4" in run_halograph(*train, exit_status=1, timeout=60).stderr


@pytest.mark.parametrize("function", ["ftruncate", "mmap"])
def test_file_system_that_cannot_hold_a_cluster_is_refused(function, small_dataset, tmp_path, monkeypatch):
    command = ["cc", "-shared", "-fPIC", f"-DMOCK_{function}", "-x", "c", "-o", tmp_path / "mock.so", "-"]
    subprocess.run(command, input=FILE_SYSTEM_MOCK_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "mock.so"))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    train = ("train", small_dataset, "--workers", 1, "--steps", 1, "--output", tmp_path / "run")
    assert "cannot hold a cluster" in run_halograph(*train, exit_status=1, timeout=60).stderr


def test_a_host_may_have_more_than_1024_possible_cores(small_dataset, tmp_path, monkeypatch):
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", tmp_path / "mock.so", "-"]
    subprocess.run(command, input=AFFINITY_MOCK_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "mock.so"))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    assert train_graph(small_dataset, tmp_path / "run", 1, "--steps", 2).read_summary()["steps"] == 2


@pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")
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

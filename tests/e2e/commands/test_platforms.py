"""`train` with mocks of another etcd and of a larger host."""

import os
import shutil
import subprocess

import pytest
from e2e_support import run_halograph, train_graph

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


def test_a_host_may_have_more_than_1024_possible_cores(small_dataset, tmp_path, monkeypatch):
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", tmp_path / "mock.so", "-"]
    subprocess.run(command, input=AFFINITY_MOCK_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "mock.so"))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    assert train_graph(small_dataset, tmp_path / "run", 1, "--steps", 2).read_summary()["steps"] == 2

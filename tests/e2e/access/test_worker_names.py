"""Names of machines that need escaping, or that no request could carry."""

import os

import pytest
from e2e_support import start_halograph, wait_until


def test_machine_with_a_slash_in_its_name_can_be_drained_and_removed(start_cluster, tmp_path):
    cluster = start_cluster()
    machine = "hall-1/rack%2F3"

    def list_states():
        return [
            worker["state"]
            for worker in cluster.get_json("/v1/workers")["workers"]
            if worker["machine"] == machine
        ]

    flags = ["--cluster", cluster.cluster_file, "--directory", tmp_path / "worker", "--name", "extra"]
    with start_halograph("worker", *flags, "--machine", machine, log_path=tmp_path / "log"):
        wait_until(list_states, "the worker to join")
        cluster.run_command("drain", machine)
    wait_until(lambda: list_states() == ["lost"], "the worker to be lost")
    cluster.run_command("remove-machine", machine)
    assert list_states() == []


@pytest.mark.parametrize("machine", ["..", os.fsdecode(b"rack-\xff")], ids=["dots", "not-utf8"])
def test_worker_refuses_a_machine_name_that_no_request_can_carry(shared_cluster, machine, tmp_path):
    flags = ["--directory", tmp_path / "worker", "--name", "extra", "--machine", machine]
    result = shared_cluster.run_command("worker", *flags, exit_status=None, timeout=30)
    assert result.returncode != 0
    assert "is invalid: expected 1 to 253 bytes of UTF-8" in result.stderr

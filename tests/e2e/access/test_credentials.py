"""The credentials of `cluster init`, and their rotation."""

import datetime
import subprocess

import pytest
from e2e_support import run_halograph

NEW_CERTIFICATE = ("req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test")


def run_openssl(*arguments):
    return subprocess.run(["openssl", *map(str, arguments)], capture_output=True, text=True)


@pytest.fixture
def lab(tmp_path):
    """The directory of a cluster that is never started."""
    hosts = ("--coordinator", "node1.lab.test,192.0.2.1,2001:db8::1")
    run_halograph("cluster", "init", "--directory", tmp_path / "lab", "--dataset-root", tmp_path, *hosts)
    return tmp_path / "lab"


def test_only_the_token_file_has_the_token_and_workers_get_no_other_key(lab):
    def find_copies(name):
        text = (lab / name).read_text()
        return [
            str(path.relative_to(lab))
            for path in lab.rglob("*")
            if path.is_file() and text in path.read_text()
        ]

    for name in ("token", "credentials/ca-key.pem", "credentials/node-key.pem"):
        assert find_copies(name) == [name]


def test_the_authority_expires_and_vouches_only_for_the_coordinators(lab, tmp_path):
    authority = lab / "credentials/ca.pem"
    for day_count, is_valid in [(729, True), (731, False)]:
        seconds = int(datetime.timedelta(days=day_count).total_seconds())
        assert (run_openssl("x509", "-in", authority, "-checkend", seconds).returncode == 0) == is_valid

    def verify_name(name):
        signer = ("-CA", authority, "-CAkey", lab / "credentials/ca-key.pem")
        files = ("-keyout", tmp_path / "key.pem", "-out", tmp_path / "leaf.pem")
        assert (
            run_openssl(*NEW_CERTIFICATE, "-addext", f"subjectAltName={name}", *signer, *files).returncode
            == 0
        )
        return run_openssl("verify", "-CAfile", authority, tmp_path / "leaf.pem")

    for name in ("DNS:node1.lab.test", "IP:192.0.2.1", "IP:2001:db8::1"):
        assert verify_name(name).returncode == 0
    for name in ("DNS:node2.lab.test", "DNS:example.org", "IP:192.0.2.2", "IP:2001:db8::2"):
        assert "permitted subtree violation" in verify_name(name).stderr


def test_commands_warn_before_the_authority_expires(shared_cluster, tmp_path):
    files = ("-keyout", tmp_path / "key.pem", "-out", tmp_path / "ca.pem")
    run_openssl(*NEW_CERTIFICATE, "-days", 20, *files)
    text = shared_cluster.cluster_file.read_text().replace('"ca_file": ""', '"ca_file": "ca.pem"')
    (tmp_path / "cluster.json").write_text(text)
    assert "expires within 20 days" in run_halograph("list", "--cluster", tmp_path / "cluster.json").stderr


def test_a_cluster_of_release_0_1_starts_and_each_credential_can_be_rotated(start_cluster, small_dataset):
    cluster = start_cluster(coordinators=3)
    credentials = cluster.directory / "credentials"
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 1, "--threads", 1)
    cluster.run_command("wait", job_id)
    tokens = [cluster.token, cluster.run_command("user", "add", "ada").stdout.strip()]
    authority = (credentials / "ca.pem").read_text()
    (credentials / "admin-token.sha256").unlink()
    (credentials / "admin-token").write_text(cluster.token)

    for flag, expected in [("--certificates", [200, 200]), ("--token", [401, 200]), ("--secret", [401, 401])]:
        cluster.stop_cluster()
        run_halograph("cluster", "rotate", "--directory", cluster.directory, flag)
        cluster.start_cluster()
        assert [cluster.send_request("GET", "/v1/user", token=token).status for token in tokens] == expected
        assert cluster.get_progress(job_id)["saved_step"] == 1
    assert (credentials / "ca.pem").read_text() != authority
    assert not (credentials / "admin-token").exists()
    run_halograph("cluster", "rotate", "--directory", cluster.directory, exit_status=2)


@pytest.mark.parametrize("host", ["head.test.", ".head.test", "head..test"])
def test_host_name_with_an_empty_label_is_refused(tmp_path, host):
    init = ("cluster", "init", "--directory", tmp_path / "lab", "--dataset-root", tmp_path, "--coordinator")

    assert "trailing or repeated dot" in run_halograph(*init, host, exit_status=1).stderr
    run_halograph(*init, "head.test")

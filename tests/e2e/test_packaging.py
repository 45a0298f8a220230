"""`cmake --install` and the Debian package give a binary that works outside the checkout."""

import shutil
import subprocess

import pytest
from e2e_support import BINARY, RunDirectory

pytestmark = pytest.mark.skipif(
    not (BINARY.parent / "CPackConfig.cmake").exists(), reason=f"{BINARY} is not in a build directory"
)


def check_installation(prefix, dataset, directory):
    command = [
        prefix / "bin/halograph",
        "train",
        dataset,
        "--workers",
        "2",
        "--steps",
        "5",
        "--output",
        "run",
    ]
    subprocess.run(command, cwd=directory, env={"PATH": "/usr/bin:/bin"}, check=True)
    assert RunDirectory(directory / "run").read_summary()["steps"] == 5
    assert (prefix / "share/doc/halograph/examples/deployment/halograph-worker.service").exists()


def test_the_installed_binary_trains(small_dataset, tmp_path):
    subprocess.run(["cmake", "--install", BINARY.parent, "--prefix", tmp_path / "prefix"], check=True)
    check_installation(tmp_path / "prefix", small_dataset, tmp_path)


@pytest.mark.skipif(not shutil.which("dpkg-shlibdeps"), reason="dpkg-dev is not installed")
def test_the_debian_package_names_its_dependencies_and_trains(small_dataset, tmp_path):
    subprocess.run(["cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", tmp_path], check=True)
    (package,) = tmp_path.glob("halograph_*.deb")

    dependencies = subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)
    for name in ("etcd-server", "libprotobuf", "libmetis", "libtbb", "libssl", "libcurl"):
        assert name in dependencies
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path / "root"], check=True)
    check_installation(tmp_path / "root/usr", small_dataset, tmp_path)

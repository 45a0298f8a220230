"""Installed outside the checkout, the binary and the Python package run a small main job."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from e2e_support import BINARY, REPOSITORY, RunDirectory

pytestmark = pytest.mark.skipif(
    not (BINARY.parent / "CPackConfig.cmake").exists(), reason=f"{BINARY} is not in a build directory"
)

COMMANDS = [
    "halograph generate road-sensor --nodes 4096 --output graph",
    "halograph train graph --workers 2 --hidden 32 --dropout 0.1 --steps 30 --checkpoint-interval 10 "
    "--threads 1 --rebalance off --output command-run",
]
PYTHON_PROGRAM = """
import halograph
dataset = halograph.prepare_files("graph", "dataset")
settings = dict(hidden=32, dropout=0.1, steps=30, checkpoint_interval=10, threads=1, rebalance=False)
results = halograph.train_model(dataset, "python-run", workers=2, **settings)
print(halograph.__file__, len(results.read_predictions()))
"""


def check_installation(prefix, directory, python_path=None):
    python_path = python_path or prefix / "lib/python3/dist-packages"
    options = {"cwd": directory, "env": {"PATH": f"{prefix}/bin:/usr/bin:/bin", "PYTHONPATH": python_path}}
    for command in COMMANDS:
        subprocess.run(command.split(), check=True, **options)
    output = subprocess.check_output([sys.executable, "-c", PYTHON_PROGRAM], text=True, **options)

    assert output == f"{python_path}/halograph/__init__.py 4096\n"
    command_run, python_run = (RunDirectory(directory / name) for name in ("command-run", "python-run"))
    assert command_run.read_digest() == python_run.read_digest()
    assert python_run.read_summary()["steps"] == 30
    assert python_run.read_losses()[-1] < 0.8 * python_run.read_losses()[0]
    assert (python_path / "halograph/py.typed").exists()
    assert (prefix / "share/doc/halograph/examples/deployment/halograph-worker.service").exists()


@pytest.fixture(scope="module")
def installed_prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    subprocess.run(["cmake", "--install", BINARY.parent, "--prefix", prefix], check=True)
    return prefix


def test_systemd_accepts_the_units(tmp_path):
    if not shutil.which("systemd-analyze"):
        pytest.skip("systemd-analyze is absent")
    for unit in (REPOSITORY / "examples/deployment").glob("*.service"):
        (tmp_path / unit.name).write_text(unit.read_text().replace("/usr/bin/halograph", str(BINARY)))
    units = ["./halograph-worker.service", "./halograph-coordinator@coordinator-0.service"]
    result = subprocess.run(
        ["systemd-analyze", "verify", *units], cwd=tmp_path, capture_output=True, text=True
    )
    # An unknown key is only a warning.
    assert result.returncode == 0 and "halograph" not in result.stderr, result.stderr


def test_the_cmake_installation_trains(installed_prefix, tmp_path):
    check_installation(installed_prefix, tmp_path)


@pytest.mark.skipif(not shutil.which("dpkg-shlibdeps"), reason="dpkg-dev is not installed")
def test_the_debian_package_names_its_dependencies_and_trains(tmp_path):
    subprocess.run(["cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", tmp_path], check=True)
    (package,) = tmp_path.glob("halograph_*.deb")

    fields = subprocess.check_output(["dpkg-deb", "--field", package, "Depends", "Recommends"], text=True)
    for name in ("etcd-server", "libprotobuf", "libmetis", "libtbb", "libssl", "libcurl", "python3-numpy"):
        assert name in fields
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path / "root"], check=True)
    check_installation(tmp_path / "root/usr", tmp_path)


@pytest.mark.skipif(not (REPOSITORY / ".git").exists(), reason="the checkout is not a git repository")
def test_pip_installs_the_committed_python_package_from_a_git_url(installed_prefix, tmp_path):
    url = f"git+{REPOSITORY.as_uri()}#subdirectory=python"
    flags = [
        "--no-build-isolation",
        "--no-deps",
        "--no-index",
        "--no-cache-dir",
        "--target",
        tmp_path / "site",
    ]
    subprocess.run([sys.executable, "-m", "pip", "install", *flags, url], check=True)
    check_installation(installed_prefix, tmp_path, python_path=tmp_path / "site")


def test_the_wheel_alone_trains_for_an_unprivileged_user(tmp_path):
    pytest.importorskip("auditwheel")
    subprocess.run([REPOSITORY / "scripts/build_wheel.sh", sys.executable, BINARY, tmp_path], check=True)
    (wheel,) = tmp_path.glob("halograph-*-manylinux_*_x86_64.whl")

    # Another user can read neither tmp_path nor the environment of this interpreter.
    with tempfile.TemporaryDirectory() as name:
        directory, python = Path(name), "/usr/bin/python3"
        directory.chmod(0o777)
        site = directory / "site"
        flags = ["--python", python, "install", "--no-deps", "--no-index", "--target", site]
        subprocess.run([sys.executable, "-m", "pip", *flags, wheel], check=True)
        options = {"cwd": directory, "env": {"PATH": f"{site}/bin", "PYTHONPATH": site}}
        if os.geteuid() == 0:
            options |= {"user": "nobody", "group": "nogroup", "extra_groups": []}

        for command in COMMANDS:
            subprocess.run([site / "bin/halograph", *command.split()[1:]], check=True, **options)
        options["env"]["PATH"] = f"{directory}/absent"
        output = subprocess.check_output([python, "-c", PYTHON_PROGRAM], text=True, **options)

        assert output == f"{site}/halograph/__init__.py 4096\n"
        command_run, python_run = (RunDirectory(directory / run) for run in ("command-run", "python-run"))
        assert command_run.read_digest() == python_run.read_digest()
        libraries = subprocess.check_output(["ldd", site / "halograph/bin/halograph"], text=True)
        for library in ("libprotobuf", "libmetis", "libtbb", "libssl", "libcurl"):
            assert f"halograph.libs/{library}" in libraries

"""Fixtures of the tests that drive real processes."""

import contextlib
import itertools
import shutil

import pytest
from e2e_support import BINARY, LocalCluster, make_community_graph, prepare_graph
from e2e_support.namespaces import enter_private_namespaces

running_clusters = []


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    """Adds the jobs of the running clusters to the report of a failed test."""
    report = (yield).get_result()
    if report.failed:
        for cluster in running_clusters:
            report.sections.append((f"Jobs of {cluster.directory.name}", cluster.describe_jobs()))


@pytest.fixture(autouse=True)
def private_namespaces(request):
    """Implements the marker of that name, for the test and its function-scoped fixtures."""
    with contextlib.ExitStack() as stack:
        if request.node.get_closest_marker("private_namespaces"):
            try:
                stack.enter_context(enter_private_namespaces())
            except PermissionError:
                pytest.skip("private namespaces need root")
        yield


@contextlib.contextmanager
def run_cluster(directory, *flags, **options):
    """pytest shows the printed logs only for a failed test."""
    cluster = LocalCluster(directory, *flags, **options)
    running_clusters.append(cluster)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        running_clusters.remove(cluster)
        cluster.print_logs()
        cluster.stop_cluster("--timeout", 0)
        # Each etcd member preallocates over 100 MB, which would add up to 9 GB in one run of all tests.
        shutil.rmtree(directory)


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts clusters that belong to one test. The arguments are those of LocalCluster."""
    with contextlib.ExitStack() as stack:
        yield lambda *flags, **options: stack.enter_context(
            run_cluster(tmp_path_factory.mktemp("cluster"), *flags, **options)
        )


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Four workers on two machines, for tests that inject no fault and leave no job running."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), workers_per_machine=2) as cluster:
        yield cluster


@pytest.fixture
def run_job(shared_cluster, tmp_path):
    """Runs a job on `shared_cluster`, and exports it with its scores."""
    indices = itertools.count()

    def run(dataset, *flags, worker_count=4):
        job_id = shared_cluster.submit_job(dataset, worker_count, *flags, "--scores")
        return shared_cluster.finish_job(job_id, tmp_path / f"run-{next(indices)}")

    return run


@pytest.fixture(scope="session")
def small_graph():
    return make_community_graph()


@pytest.fixture(scope="session")
def small_dataset(small_graph, tmp_path_factory):
    """`small_graph`, prepared. Its NumPy files are in the sibling directory named input."""
    return prepare_graph(small_graph, tmp_path_factory.mktemp("small"))


@pytest.fixture
def python_package_environment(monkeypatch, tmp_path):
    """The package runs the binary under test, and relative paths are temporary."""
    monkeypatch.setenv("HALOGRAPH_BINARY", str(BINARY.absolute()))
    monkeypatch.chdir(tmp_path)

import pytest
from continued_jobs import Jobs


@pytest.fixture
def jobs(shared_cluster, small_dataset, tmp_path):
    return Jobs(shared_cluster, small_dataset, tmp_path)

"""The errors of the Python package's waits while no coordinator answers."""

import json

import halograph
import pytest
from e2e_support.mock_coordinator import JOB_ID, run_mock_coordinator


@pytest.mark.parametrize(
    ("timeout", "retry_timeout", "expected_error"),
    [(0.3, None, halograph.WaitTimeoutError), (600, 0, halograph.ClusterUnavailableError)],
)
def test_the_error_names_the_timeout_that_passed(timeout, retry_timeout, expected_error, tmp_path):
    with run_mock_coordinator(1) as coordinator:
        (tmp_path / "token").write_text("token")
        cluster_file = tmp_path / "cluster.json"
        cluster_file.write_text(json.dumps({"coordinator_urls": [coordinator.url], "token_file": "token"}))
        job = halograph.Job(halograph.Cluster(cluster_file, retry_timeout=retry_timeout), JOB_ID)
        coordinator.outage_reason = "no leader"
        with pytest.raises(expected_error, match="no leader"):
            job.wait_for_success(timeout)

"""What the API says about a job whose steps are in progress."""

import pytest
from e2e_support import TERMINAL_STATES, make_community_graph, prepare_graph


def test_each_reported_loss_is_that_of_its_step(shared_cluster, tmp_path):
    """The steps are so short that some heartbeats fall between any two updates of a step's report."""
    dataset = prepare_graph(make_community_graph(node_count=200), tmp_path)
    flags = ("--steps", 200_000, "--hidden", 4, "--layers", 2, "--dropout", 0.5, "--threads", 1)
    job_id = shared_cluster.submit_job(dataset, 1, *flags)
    points = set()
    while (progress := shared_cluster.get_progress(job_id))["state"] not in TERMINAL_STATES:
        if progress["step"] > 0 and progress["loss"] is not None:
            points.add((progress["step"], progress["loss"]))
    history = shared_cluster.export_job(job_id, tmp_path / "run").read_history()
    losses = {record["step"]: record["loss"] for record in history}
    assert points
    assert [(step, loss) for step, loss in points if loss != pytest.approx(losses[step], rel=1e-5)] == []


def test_requested_checkpoint_is_not_beyond_the_last_step(start_cluster, small_dataset):
    cluster = start_cluster(machines=2, coordinators=1)
    job_id = cluster.submit_job(small_dataset, 1, "--steps", 3000, "--hidden", 8, "--threads", 1)
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "running")
    member = progress["partitions"][0]["worker"]
    (replica_target,) = set(cluster.get_process_names("worker")) - {member}
    # The final checkpoint cannot be saved, so the job stays at its last step.
    cluster.pause_process(replica_target)
    cluster.wait_for_progress(job_id, lambda progress: progress["step"] == 3000)
    reply = cluster.send_request("POST", f"/v1/jobs/{job_id}/checkpoint", body={})
    cluster.resume_process(replica_target)
    assert reply.status == 409 or reply.parse_json()["requested_step"] == 3000

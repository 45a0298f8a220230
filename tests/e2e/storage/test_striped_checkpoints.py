"""Backups of a job whose caches are large enough to be stored as segments."""

import contextlib
import shutil

import numpy as np
from e2e_support import make_community_graph, prepare_graph, wait_until
from e2e_support.store_faults import get_directory

FLAGS = ("--threads", 1, "--rebalance", "off", "--synchronous-steps", 0, "--guard", "off")
MODEL_FLAGS = ("--layers", 9, "--hidden", 64, "--exchange", "background", "--wire-bits", 32)


def test_exports_and_archives_with_segments_continue_the_job(start_cluster, tmp_path, request):
    node_count = 48_000
    graph = make_community_graph(node_count=node_count, degree=6)
    graph.edge_index[0] = np.random.default_rng(1).integers(node_count, size=graph.edge_index.shape[1])
    dataset = prepare_graph(graph, tmp_path)
    cluster = start_cluster(machines=3)
    archive = tmp_path / "archive"
    request.addfinalizer(lambda: shutil.rmtree(tmp_path))  # It gets about 500 MB.
    job_id = cluster.submit_job(
        dataset, 2, *FLAGS, *MODEL_FLAGS, "--steps", 2, "--archive-directory", archive
    )
    cluster.run_command("wait", job_id)

    def list_segments():
        pieces = cluster.get_json(f"/v1/jobs/{job_id}/checkpoint")["pieces"]
        return [piece for piece in pieces if piece["name"].startswith("cache-")]

    def list_replica_paths(piece):
        return [get_directory(cluster, replica["worker"]) / replica["path"] for replica in piece["replicas"]]

    def destroy_segment(piece):
        for path in list_replica_paths(piece):
            path.unlink(missing_ok=True)
        return piece["data_state"] == "lost"

    def continue_backup(backup, name):
        resumed_id = cluster.submit_job(
            dataset, 2, "--resume-from", backup, "--steps", 3, "--archive-directory", ""
        )
        summary = cluster.finish_job(resumed_id, tmp_path / name).read_summary()
        cluster.run_command("delete", resumed_id)
        return summary["weights_digest"], summary["digest_comparable"]

    segments = list_segments()
    assert all("-of-" in piece["name"] for piece in segments), segments
    # A duplicated transfer may have left a third replica, which the leader is deleting.
    with contextlib.suppress(FileNotFoundError), list_replica_paths(segments[0])[0].open("r+b") as file:
        file.seek(-9, 2)
        file.write(b"damaged")
    list_replica_paths(segments[-1])[1].unlink(missing_ok=True)
    backup = cluster.export_job(job_id, tmp_path / "backup", "--checkpoint").path
    assert len(list(backup.glob("checkpoint/cache-*"))) == len(segments)

    # The backup now has the only copy of a segment, which a repeated export must keep.
    wait_until(lambda: destroy_segment(list_segments()[1]), "the loss of the segment")
    cluster.export_job(job_id, backup, "--checkpoint")
    reference_id = cluster.submit_job(dataset, 2, *FLAGS, *MODEL_FLAGS, "--steps", 3)
    expected = (cluster.finish_job(reference_id, tmp_path / "reference").read_digest(), True)
    assert continue_backup(backup, "from-export") == expected
    assert continue_backup(archive / job_id, "from-archive") == expected

    next(backup.glob(f"checkpoint/{segments[1]['name']}.*")).unlink()
    result = cluster.run_command(
        "submit", dataset, "--resume-from", backup, "--steps", 3, "--archive-directory", ""
    )
    assert segments[1]["name"] in result.stderr
    summary = cluster.finish_job(result.stdout.strip(), tmp_path / "incomplete").read_summary()
    assert (summary["steps"], summary["digest_comparable"]) == (3, False)
    result = cluster.run_command("export", job_id, "--output", backup, "--checkpoint")
    assert "the checkpoint has no caches" in result.stderr
    assert not continue_backup(backup, "without-caches")[1]

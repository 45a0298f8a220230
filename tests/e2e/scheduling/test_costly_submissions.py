"""Small requests whose planning or stored records are large."""

import base64
import json

import numpy as np
from e2e_support import run_halograph
from e2e_support.protobuf import encode_field
from e2e_support.store_faults import call_etcd


def make_edge_state_program(feature_count, output_count, layer_count):
    """Each layer adds the sum over a destination's edges to an edge state, which no pass stores."""
    values = []

    def add_value(operator, domain, inputs=(), attributes=(), width=output_count):
        values.append([operator, domain, width, list(inputs), *([list(attributes)] if attributes else [])])
        return len(values) - 1

    weight_count = feature_count * output_count
    features = add_value("features", "node", width=feature_count)
    weights = add_value("tensor", "global", attributes=[0], width=weight_count)
    state = add_value("gather", "edge", [add_value("linear", "node", [features, weights])], [0])
    for _ in range(layer_count):
        sums = add_value("sum_edges", "node", [state], [1])
        state = add_value("add", "edge", [state, add_value("gather", "edge", [sums], [1])])
    passes = {"scores": add_value("sum_edges", "node", [state], [1])}
    tensors = [{"key": "weight", "shape": [weight_count], "trainable": True}]
    program = {"version": 1, "class": "Model", "tensors": tensors, "values": values}
    return json.dumps(program | {"training": passes, "evaluation": passes})


def test_large_program_is_planned_for_1000_workers(shared_cluster, tmp_path):
    nodes = np.arange(5000)
    arrays = {"edge_index": np.stack([nodes, np.roll(nodes, 1)]), "labels": nodes % 16}
    np.savez(tmp_path / "graph.npz", features=np.random.default_rng(0).random((len(nodes), 16)), **arrays)
    run_halograph("prepare", tmp_path / "graph.npz", "--output", tmp_path / "dataset")
    upload = shared_cluster.send_request("POST", "/v1/uploads", body=encode_field(2, bytes(4 * 16 * 16)))
    body = {
        "dataset": str(tmp_path / "dataset"),
        "workers": 1000,
        "config": {"model": "program", "program": make_edge_state_program(16, 16, 250), "steps": 2},
        "initial_state_upload": upload.parse_json()["upload_id"],
    }

    response = shared_cluster.send_request(
        "POST", "/v1/jobs", body=body, headers={"Idempotency-Key": "large-program"}, timeout=100
    )

    assert response.status == 200, response.body
    shared_cluster.run_command("cancel", response.parse_json()["job_id"])


def test_jobs_of_a_sweep_share_the_class_names_of_their_dataset(start_cluster, tmp_path):
    names = [f"GO:{index:07d} regulation of process {index:05d}" for index in range(2000)]
    rows = (f"{node},{node % 7},{names[node % len(names)]}\n" for node in range(6000))
    (tmp_path / "nodes.csv").write_text("id,x,label\n" + "".join(rows))
    (tmp_path / "edges.csv").write_text("source,target\n" + "".join(f"{node},0\n" for node in range(6000)))
    flags = ("--nodes", tmp_path / "nodes.csv", "--task", "multiclass", "--output", tmp_path / "dataset")
    run_halograph("prepare", tmp_path / "edges.csv", *flags)
    cluster = start_cluster()
    body = {"dataset": str(tmp_path / "dataset"), "workers": 4, "sweep": {"seed": list(range(30))}}

    job_ids = cluster.send_request("POST", "/v1/sweeps", body=body).parse_json()["job_ids"]

    assert names[-1] in json.dumps(cluster.get_json(f"/v1/jobs/{job_ids[-1]}")["dataset_info"])
    all_keys = dict.fromkeys(("key", "range_end"), base64.b64encode(b"\0").decode())
    entries = call_etcd(cluster, cluster.config["coordinators"][0], "kv/range", all_keys)["kvs"]
    values = [base64.b64decode(entry.get("value", "")) for entry in entries]
    assert sum(value.count(names[-1].encode()) for value in values) == 1
    # Each job has its own settings, which grow with every new setting.
    other_byte_count = sum(len(value) for value in values if b'"learning_rate"' not in value)
    assert other_byte_count < 3.45 * len(json.dumps(names))

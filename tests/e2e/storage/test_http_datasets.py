"""Jobs whose dataset is a URL."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from e2e_support import EndlessJob


@pytest.fixture
def dataset_server(small_dataset):
    """Serves `small_dataset` below /dataset, and lists the bytes of edges.bin in each reply."""

    class RangeHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            path = small_dataset.parent / self.path.lstrip("/")
            data = path.read_bytes()
            first, last = map(int, self.headers.get("Range", f"bytes=0-{len(data)}")[6:].split("-"))
            body = data[first : last + 1]
            if path.name == "edges.bin":
                server.edge_byte_counts.append(len(body))
            self.send_response(206 if "Range" in self.headers else 200)
            self.send_header("Content-Range", f"bytes {first}-{first + len(body) - 1}/{len(data)}")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), RangeHandler) as server:
        server.edge_byte_counts = []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_the_spare_of_a_move_downloads_its_partition_once(start_cluster, dataset_server):
    root = f"http://127.0.0.1:{dataset_server.server_port}"
    cluster = start_cluster("--dataset-root", root, machines=3)
    job = EndlessJob(cluster, f"{root}/dataset", 1)
    (partition,) = job.advance_steps(1)["partitions"]
    partition_bytes = sum(dataset_server.edge_byte_counts)

    cluster.run_command("drain", partition["machine"])
    job.wait_for_fields(state="running", generation=2)

    assert sum(dataset_server.edge_byte_counts) == 2 * partition_bytes > 0

"""An etcd member that no coordinator supervises."""

import contextlib
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path


def find_free_ports(port_count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(port_count)]
        return [listener.getsockname()[1] for listener in listeners]


class ExternalEtcd:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.url, self.peer_url = (f"http://127.0.0.1:{port}" for port in find_free_ports(2))
        self.start_empty_member()

    def start_empty_member(self) -> None:
        command = ["etcd", "--data-dir", str(self.directory), "--initial-cluster", f"default={self.peer_url}"]
        command += ["--listen-client-urls", self.url, "--advertise-client-urls", self.url]
        command += ["--listen-peer-urls", self.peer_url, "--initial-advertise-peer-urls", self.peer_url]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def destroy_member(self) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.directory)


@contextlib.contextmanager
def run_external_etcd(directory: Path) -> Iterator[ExternalEtcd]:
    member = ExternalEtcd(directory)
    try:
        yield member
    finally:
        member.destroy_member()

"""Times a cold load from a web server that shares the coordinator's overflowing link. Needs root.

Run it from the repository's root as `python -m bench.cold_start DATASET`. See journal/cold-start.md.
"""

import argparse
import re
import tempfile
from pathlib import Path

from bench.binary import add_binary_flag
from bench.main_job.cluster import start_cluster
from bench.main_job.namespaces import INTERFACE, Topology, create_topology
from bench.recovery import serve_dataset

MTU = 60_000


def limit_first_machine(topology: Topology, megabits_per_second: float, queued_packet_count: int) -> None:
    """The switch drops the excess, because TCP would learn of a drop on the sender's own interface."""
    for command in [
        f"ip link add queue0 mtu {MTU} type ifb",
        "ip link set queue0 up",
        "tc qdisc add dev port0 ingress",
        "tc filter add dev port0 parent ffff: u32 match u32 0 0 action mirred egress redirect dev queue0",
        f"tc qdisc add dev queue0 root handle 1: tbf rate {megabits_per_second}mbit burst 128kb limit 1gb",
        f"tc qdisc add dev queue0 parent 1:1 pfifo limit {queued_packet_count}",
    ]:
        topology.switch.run_command(command)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a prepared dataset")
    add_binary_flag(parser)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument(
        "--link-mbit", type=float, default=40, help="cap of what the coordinator's machine sends"
    )
    parser.add_argument("--queue-packets", type=int, default=8, help="the queue of that link")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, create_topology(arguments.workers + 1) as topology:
        directory = Path(name)
        for index, machine in enumerate(topology.machines):
            machine.run_command(f"ip link set {INTERFACE} mtu {MTU}")
            topology.switch.run_command(f"ip link set port{index} mtu {MTU}")
        server, *workers = topology.machines
        with (
            serve_dataset(arguments.dataset.resolve(), server, directory) as url,
            start_cluster(
                arguments.binary.resolve(), Topology(server, workers), directory / "cluster", url
            ) as cluster,
        ):
            limit_first_machine(topology, arguments.link_mbit, arguments.queue_packets)
            flags = ["--workers", arguments.workers, "--steps", 1, "--hidden", 4, "--layers", 1]
            cluster.run_client("wait", cluster.run_client("submit", url, *flags).strip())
            log = (directory / "cluster/coordinator-0.log").read_text()
    start_seconds = re.findall(r"training after ([\d.]+) s", log)[-1]
    eviction_count, exclusion_count = log.count("was silent"), log.count("is excluded")
    print(f"start_seconds={start_seconds} evictions={eviction_count} exclusions={exclusion_count}")


if __name__ == "__main__":
    main()

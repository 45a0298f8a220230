"""Runs bench/peers/gloo_trainer.py with one rank per network namespace."""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench.main_job.cluster import start_process
from bench.main_job.namespaces import INTERFACE, SUBNET, Topology
from bench.peers import ALLOCATOR_ENVIRONMENT

PEER_ENVIRONMENT = ALLOCATOR_ENVIRONMENT | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": INTERFACE}


def run_gloo_peer(
    topology: Topology, partitions_directory: Path, flags: Sequence[object], output_directory: Path
) -> dict[str, Any]:
    output_directory.mkdir(parents=True)
    command = [sys.executable, "-m", "bench.peers.gloo_trainer", "--partitions", partitions_directory, *flags]
    command += ["--output", output_directory, "--rendezvous", f"file://{output_directory}/rendezvous"]
    with ExitStack() as stack:
        processes = []
        for rank, machine in enumerate(topology.machines):
            # Halograph selects CUBIC on its sockets. Gloo has no such option, so its route does.
            machine.run_command(f"ip route replace {SUBNET} dev {INTERFACE} congctl cubic")
            # The ranks are not pinned, so that Gloo's threads may use any free core.
            rank_command = machine.wrap_command([*command, "--rank", rank])
            environment = os.environ | PEER_ENVIRONMENT
            processes.append(
                stack.enter_context(start_process(rank_command, env=environment, stdout=subprocess.PIPE))
            )
        while (exit_codes := [process.poll() for process in processes]) != [0] * len(processes):
            if any(exit_codes):
                raise RuntimeError(f"the peer's ranks have exit_codes={exit_codes}")
            time.sleep(0.5)
        summary: dict[str, Any] = json.loads(processes[0].communicate()[0].splitlines()[-1])
        return summary

"""Times a step of the main job and of four other models on one host with capped links.

Run it as root from the repository's root, as `python -m bench.other_jobs`. Each line has the median step and
the final training loss, which two builds with the same flags must nearly share.
"""

from __future__ import annotations

import argparse
import shlex
import signal
import tempfile
from dataclasses import dataclass
from pathlib import Path

from bench.binary import add_binary_flag
from bench.local_jobs import Graph, write_power_law_graph
from bench.main_job.cluster import start_cluster
from bench.main_job.graph import prepare_graph, prepare_road_sensor
from bench.main_job.namespaces import create_topology

GRAPH_SEED = 60417
COMMON_FLAGS = "--threads 1 --dropout 0.1 --learning-rate 0.01 --evaluation-interval 100 --rebalance off"


@dataclass(frozen=True)
class Job:
    graph: Graph
    flags: str


ROAD_GRAPH = Graph("road-sensor", 1_250_000)
JOBS = {
    "main": Job(ROAD_GRAPH, "--hidden 32 --steps 32"),
    "deep": Job(ROAD_GRAPH, "--hidden 64 --layers 5 --residual --layer-norm --steps 12"),
    "gat": Job(ROAD_GRAPH, "--model gat --hidden 32 --steps 12"),
    "power-law": Job(Graph("power-law", 1_000_000, remote_edge_share=0.3), "--hidden 32 --steps 16"),
    "wide": Job(Graph("road-sensor", 1_000_000, 256), "--hidden 256 --steps 6"),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_binary_flag(parser)
    parser.add_argument(
        "--directory", type=Path, default=Path("build/bench"), help="keeps graphs between runs"
    )
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS), help="jobs to time")
    parser.add_argument("--workers", type=int, default=16, help="one-thread workers")
    parser.add_argument("--link-mbit", type=float, default=400, help="cap of each worker's link")
    parser.add_argument("--flags", default="", help="further job flags, such as '--staleness 0'")
    parser.add_argument("--prepare-only", action="store_true", help="only write the datasets")
    return parser.parse_args()


def prepare_dataset(binary: Path, root: Path, graph: Graph) -> Path:
    if graph.kind == "road-sensor":
        directory = prepare_road_sensor(binary, root, graph.node_count, graph.feature_count, GRAPH_SEED)
        return directory / "dataset"
    input_directory = root / f"{graph.kind}-{graph.node_count}-{graph.remote_edge_share}"
    if not input_directory.exists():
        write_power_law_graph(graph, input_directory)
    return prepare_graph(binary, root, input_directory) / "dataset"


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    binary, root = arguments.binary.resolve(), arguments.directory.resolve()
    root.mkdir(parents=True, exist_ok=True)
    datasets = {name: prepare_dataset(binary, root, JOBS[name].graph) for name in arguments.jobs}
    if arguments.prepare_only:
        return
    with (
        tempfile.TemporaryDirectory(dir=root) as scratch,
        create_topology(arguments.workers) as topology,
        start_cluster(binary, topology, Path(scratch) / "cluster", root) as cluster,
    ):
        for index in range(arguments.workers):
            topology.set_link_rate(index, arguments.link_mbit)
        for name, dataset in datasets.items():
            flags = f"--workers {arguments.workers} {COMMON_FLAGS} {JOBS[name].flags} {arguments.flags}"
            summary = cluster.run_job(dataset, shlex.split(flags), Path(scratch) / name)
            print(
                f"{name}: step_ms={1e3 * summary['step_seconds_median']:.1f} "
                f"job_seconds={summary['job_seconds']:.1f} loss={summary['train_loss']:.4f}",
                flush=True,
            )


if __name__ == "__main__":
    main()

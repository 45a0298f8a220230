"""Times prepare with a target on every edge and for link prediction, beside node targets and PyG."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from bench.binary import add_binary_flag

# A child's peak memory includes that of its parent, so the arrays are loaded in other processes.
WRITE_TARGETS = """
import numpy as np
edge_count = np.load("graph/edge_index.npy", mmap_mode="r").shape[1]
np.save("flows/edge_labels.npy", np.random.default_rng(0).random(edge_count, np.float32))
"""
SPLIT_WITH_PYG = """
import numpy as np, torch, torch_geometric as pyg
edge_index = torch.from_numpy(np.load("graph/edge_index.npy")).long().contiguous()
data = pyg.data.Data(edge_index=edge_index, num_nodes=len(np.load("graph/features.npy", mmap_mode="r")))
pyg.transforms.RandomLinkSplit(0.05, 0.1, is_undirected=True, add_negative_train_samples=False)(data)
"""


def measure_command(command: list[str], directory: Path) -> str:
    start_time = time.monotonic()
    with subprocess.Popen(
        command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise subprocess.CalledProcessError(status, command)
    seconds, cpu_seconds = time.monotonic() - start_time, usage.ru_utime + usage.ru_stime
    shutil.rmtree(directory / "dataset", ignore_errors=True)
    return f"{seconds:6.1f} s {cpu_seconds:6.1f} CPU s {usage.ru_maxrss >> 10:6} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_flag(parser)
    parser.add_argument("--nodes", type=int, default=5_000_000)
    parser.add_argument("--memory-limit", default="700MiB")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pyg", action="store_true", help="also time RandomLinkSplit, which works in memory")
    arguments = parser.parse_args()
    binary = str(arguments.binary.absolute())
    prepare = [binary, "prepare", "--output=dataset", f"--memory-limit={arguments.memory_limit}"]
    commands = {
        "node targets": [*prepare, "graph"],
        "edge targets": [*prepare, "flows"],
        "link prediction": [*prepare, "graph", "--task=link-prediction"],
        **({"RandomLinkSplit": [sys.executable, "-c", SPLIT_WITH_PYG]} if arguments.pyg else {}),
    }
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        generate = [
            binary,
            "generate",
            "road-sensor",
            f"--nodes={arguments.nodes}",
            "--features=8",
            "--output=graph",
        ]
        subprocess.run(generate, cwd=directory, check=True)
        (directory / "flows").mkdir()
        for file_name in ("edge_index.npy", "features.npy"):
            (directory / "flows" / file_name).symlink_to(directory / "graph" / file_name)
        subprocess.run([sys.executable, "-c", WRITE_TARGETS], cwd=directory, check=True)
        for label, command in list(commands.items()) * arguments.repeats:
            print(f"{label:18}{measure_command(command, directory)}", flush=True)


if __name__ == "__main__":
    main()

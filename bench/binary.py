"""The program under test: HALOGRAPH_BINARY, or the release build of this checkout."""

import argparse
import os
from pathlib import Path

BINARY = Path(os.environ.get("HALOGRAPH_BINARY") or Path(__file__).parents[1] / "build/release/halograph")


def add_binary_flag(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=BINARY, help="program under test")

"""The options that the accuracy benchmarks share."""

import argparse
from pathlib import Path


def make_parser(program: str, description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=program, description=description)
    parser.add_argument("--output", type=Path, default=Path("build/accuracy"), help="keeps datasets and jobs")
    parser.add_argument("--build", type=Path, default=Path("build/release"), help="directory of the programs")
    parser.add_argument("--cells", default="", help="regular expression for the names of the cells")
    return parser

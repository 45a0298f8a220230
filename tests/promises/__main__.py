"""Checks Halograph's promises from outside. docs/design/testing.md describes the commands."""

import signal
import sys
from pathlib import Path

from promise_checker.command_line import run_command

tests_directory = Path(__file__).resolve().parents[1]
sys.path += [
    str(tests_directory / "e2e"),
    str(tests_directory.parent),
    str(tests_directory.parent / "python/src"),
]
signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
sys.exit(run_command())

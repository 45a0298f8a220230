"""Checks Halograph's promises from outside. docs/guarantees.md describes the commands."""

import signal
import sys
from pathlib import Path

from promise_checker.command_line import run_command

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
sys.exit(run_command())

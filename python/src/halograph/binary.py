"""Runs the `halograph` binary as a child process that never outlives the call."""

import ctypes
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import IO, NoReturn

from .errors import (
    ClusterUnavailableError,
    CommandError,
    HalographError,
    JobCancelledError,
    JobFailedError,
    UsageError,
    WaitTimeoutError,
)
from .options import StrPath, describe_unknown_options, format_flags

# Only the wheel of scripts/package.sh has this directory, with halograph and etcd.
BUNDLE_DIRECTORY = Path(__file__).with_name("bin")
POLL_SECONDS = 0.2
PR_SET_PDEATHSIG = 1
ERROR_PREFIX = "error: "
WARNING_PREFIX = "warning: "
ERROR_TYPES: dict[int, type[HalographError]] = {
    2: UsageError,
    3: JobFailedError,
    4: JobCancelledError,
    5: ClusterUnavailableError,
    6: WaitTimeoutError,
}


def make_environment() -> dict[str, str]:
    """Returns this process's environment, with the bundled programs first on its PATH."""
    directories = [str(BUNDLE_DIRECTORY)] if BUNDLE_DIRECTORY.is_dir() else []
    return os.environ | {"PATH": os.pathsep.join(directories + os.get_exec_path())}


def execute_bundled_binary() -> NoReturn:
    """The wheel's `halograph` command."""
    # Python ignores these, and the binary would inherit that.
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    os.execve(BUNDLE_DIRECTORY / "halograph", sys.argv, make_environment())


def find_binary() -> str:
    name = os.environ.get("HALOGRAPH_BINARY") or "halograph"
    path = shutil.which(name, path=make_environment()["PATH"])
    if path is None:
        raise CommandError(f"the program {name!r} was not found; add it to PATH or set HALOGRAPH_BINARY")
    return path


def check_option_names(command: str, names: Collection[str]) -> None:
    """Raises UsageError for the keyword arguments that are not flags of `halograph COMMAND`."""
    if not names:
        return
    result = subprocess.run([find_binary(), command, "--help"], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise CommandError(result.stderr.strip(), result.returncode)
    if message := describe_unknown_options(names, result.stdout):
        raise UsageError(message)


class ErrorStream:
    """Follows the file that is a child's standard error, and separates the error message from notices."""

    def __init__(self, file: IO[bytes], quiet: bool) -> None:
        self._file = file
        self._quiet = quiet
        self._offset = 0
        self._notices: list[str] = []
        self._error_lines: list[str] = []

    def forward_notices(self) -> None:
        """Reads the new complete lines, and prints those that precede the error: if quiet, only warnings."""
        descriptor = self._file.fileno()
        block = os.pread(descriptor, os.fstat(descriptor).st_size - self._offset, self._offset)
        *lines, partial_line = block.split(b"\n")
        self._offset += len(block) - len(partial_line)
        for line in (line.decode(errors="replace") for line in lines):
            if self._error_lines or line.startswith(ERROR_PREFIX):
                self._error_lines.append(line)
                continue
            self._notices = [*self._notices[-4:], line]
            if not self._quiet or line.startswith(WARNING_PREFIX):
                print(line, file=sys.stderr)

    def make_error(self, command: str, exit_status: int) -> HalographError:
        message = "\n".join(self._error_lines or self._notices).removeprefix(ERROR_PREFIX)
        if exit_status < 0:
            message = f"halograph {command} was ended by signal {-exit_status}\n{message}"
        if exit_status in ERROR_TYPES:
            return ERROR_TYPES[exit_status](message.strip())
        return CommandError(message.strip(), exit_status)


def start_process(arguments: Sequence[str], output: IO[bytes], errors: IO[bytes]) -> subprocess.Popen[bytes]:
    """The child gets SIGTERM if the interpreter dies.

    It has its own session, so that a terminal's Ctrl-C reaches it only through stop_process.
    """
    prctl = ctypes.CDLL(None).prctl
    return subprocess.Popen(
        arguments,
        stdin=subprocess.DEVNULL,
        stdout=output,
        stderr=errors,
        env=make_environment(),
        start_new_session=True,
        preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGTERM)),
    )


def stop_process(process: subprocess.Popen[bytes]) -> None:
    """Lets a running child clean up and save a checkpoint. A further KeyboardInterrupt kills it."""
    try:
        process.terminate()
        process.wait()
    finally:
        process.kill()
        process.wait()


def run_command(
    command: str,
    arguments: Sequence[StrPath],
    options: Mapping[str, object],
    *,
    quiet: bool = False,
    poll: Callable[[], None] = lambda: None,
) -> str:
    """Returns the standard output of `halograph COMMAND`, or raises its error.

    `poll` is called every POLL_SECONDS while the command runs. Any exception stops the command.
    """
    check_option_names(command, options)
    command_line = [find_binary(), command, *format_flags(options), "--", *map(os.fsdecode, arguments)]
    # Unlike a pipe, a file neither blocks the child during `poll` nor breaks when the interpreter dies.
    with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as errors:
        stream = ErrorStream(errors, quiet)
        process = start_process(command_line, output, errors)
        try:
            while not wait_for_exit(process):
                stream.forward_notices()
                poll()
        finally:
            stop_process(process)
            stream.forward_notices()
        if process.returncode != 0:
            raise stream.make_error(command, process.returncode)
        output.seek(0)
        return output.read().decode(errors="replace")


def wait_for_exit(process: subprocess.Popen[bytes]) -> bool:
    """Returns whether `process` ended within POLL_SECONDS."""
    try:
        process.wait(POLL_SECONDS)
    except subprocess.TimeoutExpired:
        return False
    return True

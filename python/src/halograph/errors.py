"""The exceptions of the package. Each carries the message of the binary or the coordinator."""


class HalographError(Exception):
    """The base class."""


class InputError(HalographError, ValueError):
    """A graph or a cluster file is invalid, or cannot be imported with the given options."""


class UsageError(HalographError, ValueError):
    """An option is unknown, missing or malformed."""


class UnsupportedModelError(HalographError, ValueError):
    """A module or a loss cannot be captured as a program."""


class CommandError(HalographError):
    """The binary is missing, was ended by a signal, or reported an error that has no other class."""

    def __init__(self, message: str, exit_status: int | None = None) -> None:
        super().__init__(message)
        self.exit_status = exit_status


class JobFailedError(HalographError):
    """The job ended in the state `failed`."""


class JobCancelledError(HalographError):
    """The job ended in the state `cancelled`."""


class ClusterUnavailableError(HalographError, ConnectionError):
    """No coordinator could answer within the retry timeout."""


class WaitTimeoutError(HalographError, TimeoutError):
    """The job did not end within the timeout, and continues."""


class ApiError(HalographError):
    """A coordinator refused a query with the HTTP status `status`."""

    def __init__(self, message: str, status: int = 0) -> None:
        super().__init__(message)
        self.status = status

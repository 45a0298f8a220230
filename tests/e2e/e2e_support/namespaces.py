"""Private network and mount namespaces for one test."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

CLONE_FS = 0x200
NAMESPACE_FLAGS = {"net": 0x40000000, "mnt": 0x20000}


def call_libc(name: str, *arguments: int | bytes) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{name}{arguments}: {os.strerror(error_number)}")


def restore_namespace(descriptor: int) -> None:
    # A thread that shares its root directory with another cannot change its mount namespace.
    call_libc("unshare", CLONE_FS)
    call_libc("setns", descriptor, 0)


@contextlib.contextmanager
def enter_private_namespaces() -> Iterator[None]:
    """Moves this thread, and the threads and processes that it starts, to new namespaces with only loopback.

    Raises PermissionError without CAP_SYS_ADMIN.
    """
    with contextlib.ExitStack() as stack:
        stack.callback(os.chdir, Path.cwd())
        for name, flag in NAMESPACE_FLAGS.items():
            descriptor = os.open(f"/proc/thread-self/ns/{name}", os.O_RDONLY)
            stack.callback(os.close, descriptor)
            call_libc("unshare", flag)
            stack.callback(restore_namespace, descriptor)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield

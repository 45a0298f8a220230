"""A file system that never answers, like a hard NFS mount whose server is down."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from .namespaces import call_libc

MNT_DETACH = 2


@contextlib.contextmanager
def block_directory(directory: Path) -> Iterator[None]:
    """Covers `directory` with a FUSE mount without a server. The test needs private namespaces."""
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    call_libc("mount", b"blocked", bytes(directory), b"fuse", 0, options)
    try:
        yield
    finally:
        call_libc("umount2", bytes(directory), MNT_DETACH)
        os.close(descriptor)

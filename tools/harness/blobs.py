"""Reads the uploads in a node's data directory. crates/coordinator/src/blob/segments.rs describes the format."""

import contextlib
import struct
from collections.abc import Iterator
from pathlib import Path

COUNT = struct.Struct("<Q")
ENTRY = struct.Struct("<32sQ")


def read_stored_uploads(data_directory: Path, round_pattern: str = "*", hash_prefix: str = "") -> Iterator[bytes]:
    """Yields the uploads that are stored under a hash with `hash_prefix`. The node may be deleting files meanwhile."""
    for path in data_directory.glob(f"blobs/uploads/{round_pattern}/*"):
        with contextlib.suppress(FileNotFoundError, struct.error):
            if path.suffix != ".segment":
                if path.name.startswith(hash_prefix):
                    yield path.read_bytes()
                continue
            contents = path.read_bytes()
            offset = COUNT.size + ENTRY.size * COUNT.unpack_from(contents)[0]
            for digest, size_bytes in ENTRY.iter_unpack(contents[COUNT.size : offset]):
                if digest.hex().startswith(hash_prefix):
                    yield contents[offset : offset + size_bytes]
                offset += size_bytes

"""libfaketime, which shifts the system time of a process."""

import subprocess
from pathlib import Path

FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def build_faketime_preload(directory: Path) -> str:
    """Returns the value for `LD_PRELOAD`. The first call for `directory` compiles a library into it."""
    path = directory.resolve() / "no_semaphores.so"
    if not path.exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-o", path, Path(__file__).with_name("no_semaphores.c")], check=True)
    return f"{path}:{FAKETIME_LIBRARY}"

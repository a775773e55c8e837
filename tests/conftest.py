import os
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parent.parent


@pytest.fixture(scope="session")
def binary():
    """The path of the `pessimist` executable under test."""
    return Path(os.environ.get("PESSIMIST_BINARY", REPOSITORY / "target/debug/pessimist")).resolve()

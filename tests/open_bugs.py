"""Marks a test as the expected failure of an open bug."""

from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parent.parent


class OpenBugError(Exception):
    """The only error that an expected failure accepts. An `assert` in the set-up still fails the test."""


def expect_open_bug(name: str) -> pytest.MarkDecorator:
    path = f"journal/bugs/open/bug-{name}.md"
    assert (REPOSITORY / path).is_file(), f"{path} does not exist"
    return pytest.mark.xfail(strict=True, raises=OpenBugError, reason=path)


def assert_bug_is_fixed(condition: bool, message: str) -> None:
    if not condition:
        raise OpenBugError(message)

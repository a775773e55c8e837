"""Checks the relative links and anchors of all Markdown files, and each path into the journal in any tracked file."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from .index import REPOSITORY

CODE_PATTERN = re.compile(r"^```.*?^```|`[^`\n]*`", re.MULTILINE | re.DOTALL)
LINK_PATTERN = re.compile(r"\]\((?!\w+:)([^)\s#]*)#?([^)\s]*)\)")
JOURNAL_PATH_PATTERN = re.compile(r"\bjournal/[\w/-]+\.md")


def list_anchors(path: Path) -> list[str]:
    """Returns the anchors that GitHub derives from the headings."""
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(repository: Path, path: Path) -> Iterator[str]:
    text = path.read_text()
    yield from (target for target in JOURNAL_PATH_PATTERN.findall(text) if not (repository / target).exists())
    if path.suffix == ".md":
        for target, anchor in LINK_PATTERN.findall(CODE_PATTERN.sub("", text)):
            target_path = path.parent / target if target else path
            if not target_path.exists():
                yield target
            elif anchor and anchor not in list_anchors(target_path):
                yield f"{target}#{anchor}"


def main() -> None:
    # -I omits binary files.
    names = subprocess.check_output(["git", "grep", "-Ilz", ""], cwd=REPOSITORY, text=True).split("\0")[:-1]
    errors = [f"{name}: {link}" for name in names for link in find_broken_links(REPOSITORY, REPOSITORY / name)]
    if errors:
        sys.exit("broken links:\n" + "\n".join(errors))


if __name__ == "__main__":
    main()

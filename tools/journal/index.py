"""Writes journal/README.md and the README's known issues from the journal's files. With --check, only compares them."""

import argparse
import os
import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
AREAS = ["cluster", "site", "import", "supervisor", "learner"]
SECTIONS = {
    **{f"Decisions: {area}": f"decisions/{area}" for area in AREAS},
    "Measurements": "measurements",
    "Open bugs": "bugs/open",
    **{f"Fixed bugs: {area}": f"bugs/fixed/{area}" for area in AREAS},
}
# Worst first.
CATEGORIES = [
    "lost or forked data",
    "harm to a plant",
    "a worse policy",
    "leaks and access",
    "wrong rows or no advice",
    "stalls and crashes",
]
KNOWN_ISSUE_PATTERN = re.compile(r"^\*\*Known issue \(([^)]*)\)\.\*\*(.*?)(?:\n\n|\Z)", re.MULTILINE | re.DOTALL)
INDEX_HEADER = """# Journal

One file for each design decision, measurement and bug, with the options that were tried and their numbers.
`python -m tools.journal.index` generates this page.
"""
KNOWN_ISSUES_SECTION_PATTERN = re.compile(r"^## Known issues\n.*?(?=^## )", re.MULTILINE | re.DOTALL)
KNOWN_ISSUES_HEADER = """## Known issues

<!-- `python -m tools.journal.index` generates this section from journal/bugs/open. -->
The worst category comes first. Each link gives the cause, and the test that is expected to fail if there is one.
"""


def format_index(journal: Path) -> str:
    unlisted_paths = set(journal.rglob("*.md")) - {journal / "README.md"}
    text = INDEX_HEADER
    for heading, directory in SECTIONS.items():
        paths = sorted((journal / directory).glob("*.md"))
        unlisted_paths -= set(paths)
        text += f"\n## {heading}\n\n" * bool(paths)
        for path in paths:
            title = path.read_text().partition("\n")[0].removeprefix("# ")
            text += f"- [{path.stem.removeprefix('bug-')}]({path.relative_to(journal)}): {title}\n"
    if unlisted_paths:
        raise ValueError(f"{min(unlisted_paths)} is in none of the directories {list(SECTIONS.values())}")
    return text


def format_known_issues(journal: Path) -> str:
    root = journal.parent
    lines_by_category: dict[str, list[str]] = {category: [] for category in CATEGORIES}
    for path in sorted((journal / "bugs").rglob("*.md")):
        match = KNOWN_ISSUE_PATTERN.search(path.read_text())
        if bool(match) != (path.parent.name == "open"):
            raise ValueError(f"{path} must have a '**Known issue (CATEGORY).**' paragraph exactly if it is open")
        if match:
            if match[1] not in CATEGORIES:
                raise ValueError(f"{path} has the category '{match[1]}', expected one of {CATEGORIES}")
            text = re.sub(r"\]\((?!\w+:)", f"]({os.path.relpath(path.parent, root)}/", " ".join(match[2].split()))
            text = re.sub(r"\]\((journal/[^)]*)\)", lambda link: f"]({os.path.normpath(link[1])})", text)
            lines_by_category[match[1]].append(f"- {text} ([details]({os.path.relpath(path, root)}))\n")
    sections = [f"\n### {name.capitalize()}\n\n{''.join(lines)}" for name, lines in lines_by_category.items() if lines]
    return KNOWN_ISSUES_HEADER + "".join(sections) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    is_check = parser.parse_args().check
    journal = REPOSITORY / "journal"
    readme_path = REPOSITORY / "README.md"
    before, after = KNOWN_ISSUES_SECTION_PATTERN.split(readme_path.read_text())
    pages = {
        journal / "README.md": format_index(journal),
        readme_path: before + format_known_issues(journal) + after,
    }
    for path, text in pages.items():
        if not is_check:
            path.write_text(text)
        elif path.read_text() != text:
            sys.exit(f"{path} is outdated; run `python -m tools.journal.index`")


if __name__ == "__main__":
    main()

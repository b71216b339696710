#!/usr/bin/env python3
"""Checks that each link in a Markdown file leads to a file that exists, and to a heading that it has."""

import os
import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


@cache
def anchors(page: Path) -> set[str]:
    """The names that GitHub gives to a page's headings."""
    headings = re.findall(r"^#+ (.*)$", prose(page).lower(), re.M)
    return {re.sub(r"\]\(.*?\)|[^\w\- ]", "", heading).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if anchor and target.is_dir():
            target /= "README.md"
        if not target.exists():
            yield f"{page}: {link} leads to no file"
        elif anchor and target.suffix == ".md" and anchor not in anchors(target):
            yield f"{page}: {link} leads to no heading"


def main() -> int:
    os.chdir(Path(__file__).resolve().parents[2])
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", "*.md"]
    pages = map(Path, subprocess.check_output(command, text=True).split("\0"))
    faults = [fault for page in pages if page.is_file() for fault in broken_links(page)]
    sys.stdout.writelines(f"{fault}\n" for fault in faults)
    return int(bool(faults))


if __name__ == "__main__":
    sys.exit(main())

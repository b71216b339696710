#!/usr/bin/env python3
"""Runs Ruff on all Python, strict mypy on all of it but the tests, and ShellCheck on all shell scripts.

A file is known by its ending or its first line, wherever it is. older-files.txt names the exceptions.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
VENV = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "python/lint"
PACKAGE = Path("bindings/python")
TEST = re.compile(r"(^|/)(tests/|test_[^/]*$|conftest\.py$)|^checks/known/[^/]*\.py$")


def exceptions() -> dict[str, set[str]]:
    """The checks that each older file is spared."""
    lines = (HERE / "older-files.txt").read_text().splitlines()
    rows = [line.split() for line in lines if line and not line.startswith("#")]
    return {path: set(checks) for path, *checks in rows}


def files_in(endings: set[str], interpreter: str) -> list[Path]:
    """Files that have yet to be added to Git count too."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    paths = map(Path, subprocess.check_output(command, text=True).split("\0"))

    def fits(path: Path) -> bool:
        with path.open("rb") as file:
            first_line = file.readline(200).decode(errors="replace")
        return path.suffix in endings or bool(re.match(rf"#! ?/.*\b{interpreter}\b", first_line))

    return sorted({path for path in paths if path.is_file() and fits(path)})


def install() -> None:
    """The linters' versions are the package's, and mypy needs the types of what the sources import."""
    project = (PACKAGE / "pyproject.toml").read_text()
    lists = re.findall(r"^(?:dependencies|check|requires) = \[(.*?)\]$", project, re.M | re.S)
    if not (VENV / "bin/pip").exists():
        subprocess.run([sys.executable, "-m", "venv", VENV], check=True)
    pip = [str(VENV / "bin/pip"), "install", "--quiet", "--disable-pip-version-check"]
    subprocess.run([*pip, *re.findall(r'"(.+?)"', " ".join(lists))], check=True)


def commands() -> list[list[str]]:
    spared = exceptions()

    def due(check: str, paths: list[Path]) -> list[str]:
        return [str(path) for path in paths if check not in spared.get(str(path), ())]

    python, ruff = files_in({".py", ".pyi"}, r"python[\d.]*"), str(VENV / "bin/ruff")
    found = [
        [ruff, "format", "--check", *due("ruff", python)],
        [ruff, "check", *due("ruff", python)],
        ["shellcheck", *due("shellcheck", files_in({".sh", ".bash"}, "(ba|da)?sh"))],
        [str(HERE / "links.py")],
    ]
    mypy = [str(VENV / "bin/mypy"), "--strict", "--scripts-are-modules", "--follow-imports=silent"]
    mypy += [f"--cache-dir={VENV / 'cache'}"]
    untyped = {Path(path).stem for path, checks in spared.items() if "mypy" in checks}
    mypy += [f"--untyped-calls-exclude={module}" for module in untyped if module.isidentifier()]
    # Scripts in different folders may have the same name, so each folder is checked by itself.
    sources = [Path(path) for path in due("mypy", python) if not TEST.search(path)]
    for folder in sorted({path.parent for path in sources}):
        found.append([*mypy, *(str(path) for path in sources if path.parent == folder)])
    return found


def main() -> int:
    os.chdir(ROOT)
    install()
    os.environ["MYPYPATH"] = str(PACKAGE / "python")
    return int(any([subprocess.call(command) for command in commands()]))


if __name__ == "__main__":
    sys.exit(main())

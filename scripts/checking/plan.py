"""The steps of scripts/check and scripts/check-long, and what each waits for.

First come the builds, the linters and the deterministic tests, which no load can upset. Then come the tests
that use real time, each on cores of its own, with nothing else running.
"""

import argparse
import os
import shlex
import subprocess
import sys
from pathlib import Path

from steps import Run, Step, with_needs

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
LOGS = TARGET / "check"
WORKSPACE = "--locked --workspace --all-features"
# Cargo runs one build at a time in a folder. And a build without the tests' features would replace the
# `farline` that the Rust tests run.
ROUGH, PLAIN = (
    f"export CARGO_INCREMENTAL=0 CARGO_TARGET_DIR={shlex.quote(str(TARGET / name))};"
    for name in ("rough", "plain")
)
VENVS = f"export FARLINE_TEST_VENVS={shlex.quote(str(TARGET / 'python'))};"
RELEASED = f"export FARLINE={shlex.quote(str(TARGET / 'plain/release/farline'))};"
SHORT_WALK = "python3 -B checks/walk/test_judge.py && checks/walk/run 1 4 --length 4 --seconds 60"

BUILD = Step("build", f"cargo test {WORKSPACE} --no-run --quiet")
BUILD_RELEASE = Step("build-release", f"{PLAIN} cargo build --locked --quiet --release --package farline-cli")
BUILD_PYTHON = Step("build-python", f"{PLAIN} {VENVS} scripts/check-python --install")


def nextest(kind: str, only: str) -> str:
    tests = shlex.quote(f"group(/^{kind}-/) & ({only})")
    # A filter may well fit tests of one kind only.
    if_none = "fail" if only == "all()" else "warn"
    return f"cargo nextest run {WORKSPACE} --cargo-quiet --color never --no-tests {if_none} -E {tests}"


def quick_steps(only: str) -> list[Step]:
    return [
        Step("format", "cargo fmt --all --check"),
        Step("lint", "scripts/checking/lint.py && checks/known/run --table"),
        Step("clippy", f"{ROUGH} cargo clippy --quiet {WORKSPACE} --all-targets -- -D warnings"),
        BUILD,
        Step("doctests", f"cargo test {WORKSPACE} --doc --quiet --no-fail-fast", [BUILD]),
        Step("deterministic", nextest("deterministic", only), [BUILD]),
    ]


def all_steps(only: str) -> list[Step]:
    # As the README runs it, naming no package. That builds everything once more, so it is not optimised.
    readme = Step(
        "readme", f"{ROUGH} cargo run --locked --quiet --config profile.dev.opt-level=0 -- --version"
    )
    # These are what the C and Slurm tests build.
    plain = (f" cargo build --locked --quiet --package {name}" for name in ("farline-cli", "farline-c"))
    build_plain = Step("build-plain", PLAIN + ";".join(plain))
    build_known = Step("build-known", f"{RELEASED} checks/known/run --build always", [BUILD, BUILD_RELEASE])
    build_files = Step("build-files", f"{VENVS} checks/files/run --install")
    first = [*quick_steps(only), readme, BUILD_RELEASE, BUILD_PYTHON, build_plain, build_known, build_files]
    # What the builds have left to write would hold up the tests that sync a file.
    flush = Step("flush", f"sync --file-system {shlex.quote(str(TARGET))}", after=first)
    alone = "scripts/on-cores 4"
    return [
        *first,
        flush,
        Step("timed", nextest("timed", only), [BUILD, flush]),
        Step("python", f"{VENVS} {alone} scripts/check-python --installed", [BUILD_PYTHON, flush]),
        Step("files", f"{VENVS} {RELEASED} {alone} checks/files/run", [BUILD_RELEASE, build_files, flush]),
        Step("c", f"{PLAIN} {alone} bindings/c/tests/run", [build_plain, flush]),
        Step("slurm", f"{PLAIN} {alone} deploy/slurm/test", [build_plain, flush]),
        Step("known", f"{RELEASED} checks/known/run always", [build_known, BUILD_PYTHON, flush]),
        Step("walk", f"{RELEASED} {SHORT_WALK}", [BUILD_RELEASE, flush]),
    ]


def long_steps() -> list[Step]:
    """One follows another, since the models take all the cores, and so does the audit."""
    folders = ["model", "model/trailing", "model/lagging", "model/guarded", "model/going-round", "model/redo"]
    models = Step("models", "; ".join(f"{folder}/check.sh" for folder in folders))
    fleet = "cargo test --locked --workspace --all-features --test fleet -- --ignored _of_256"
    first = [BUILD_RELEASE, BUILD_PYTHON, models, Step("fleet", fleet)]
    known = Step("known", f"{RELEASED} checks/known/run mostly", [BUILD_RELEASE, BUILD_PYTHON], first)
    starved = "python3 -B checks/known/etcd-storm-after-a-power-cut.py"
    storm = Step("storm", f"{RELEASED} {starved}", [BUILD_RELEASE], [*first, known])
    audit = Step("audit", f"{RELEASED} checks/audit/run.py", [BUILD_RELEASE], [*first, known, storm])
    examiner = Step(
        "examiner", f"{RELEASED} checks/audit/run.py examined job", [BUILD_RELEASE], [*first, known, audit]
    )
    machines = "cargo build --locked --quiet --package farline-lab --bin farline-machines"
    wheel = Step("wheel", f"{PLAIN} scripts/release && {machines}", after=[audit, examiner])
    stories = (
        'checks/newcomer/run.py "$(ls -t dist/*.whl | head -1)" "$CARGO_TARGET_DIR/debug/farline-machines"'
    )
    newcomer = Step("newcomer", f"{PLAIN} {stories}", [wheel])
    walks = "checks/walk/run 1 200 && checks/walk/run 1 200 --no-redo"
    walk = Step("walk", f"{RELEASED} {walks}", [BUILD_RELEASE], [wheel, newcomer])
    return [*first, known, storm, audit, examiner, wheel, newcomer, walk]


def chosen_steps() -> tuple[list[Step], bool]:
    """Also says whether this is scripts/check-long."""
    is_long = sys.argv[1:2] == ["--long"]
    names = [step.name for step in (long_steps() if is_long else all_steps(""))]
    parser = argparse.ArgumentParser(
        "scripts/check" + "-long" * is_long,
        description="Runs the checks, on the cores that it may use. docs/testing.md explains them.",
    )
    quick = "" if is_long else "; or quick, for all that is deterministic"
    parser.add_argument("steps", nargs="*", metavar="STEP", help=f"only these: {', '.join(names)}{quick}")
    if not is_long:
        example = "only the Rust tests that fit, such as 'binary(failover) & test(etcd)'"
        parser.add_argument("-E", dest="only", metavar="FILTERSET", help=example)
    arguments = parser.parse_args(sys.argv[1 + is_long :])
    only = None if is_long else arguments.only
    steps = long_steps() if is_long else all_steps(only or "all()")
    wanted = set(arguments.steps or (["deterministic", "timed"] if only else names))
    if "quick" in wanted and not is_long:
        wanted = wanted - {"quick"} | {step.name for step in quick_steps("")}
    if unknown := wanted - {*names}:
        parser.error(f"there is no step {unknown.pop()!r}")
    needed = with_needs(step for step in steps if step.name in wanted)
    return [step for step in steps if step in needed], is_long


def main() -> int:
    steps, is_long = chosen_steps()
    os.chdir(ROOT)
    LOGS.mkdir(parents=True, exist_ok=True)
    times, tools = LOGS / "times.tsv", TARGET / "tools"
    times.write_text("")
    # A shim in front of Python, as pyenv has, would add its own start to that of every test.
    python = tools / "bin/python3"
    python.parent.mkdir(parents=True, exist_ok=True)
    python.unlink(missing_ok=True)
    python.symlink_to(Path(sys.executable).resolve())
    os.environ |= {"PATH": f"{python.parent}:{os.environ['PATH']}", "FARLINE_TEST_TIMES": str(times)}
    # These builds are seldom repeated, and their state for the next would fill gigabytes.
    if "CI" in os.environ:
        os.environ["CARGO_INCREMENTAL"] = "0"
    install = ["scripts/checking/install", *["--long"] * is_long]
    run = Run(steps, LOGS)
    if subprocess.call(install, env=os.environ | {"TOOLS": str(tools)}):
        return 1
    run.carry_out()
    return 0 if run.report(times) else 1


if __name__ == "__main__":
    sys.exit(main())

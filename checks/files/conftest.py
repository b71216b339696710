"""A small cluster, and the command that FARLINE names, pointed at it."""

import os
import subprocess

import pytest


def run(cluster, folder, arguments):
    return subprocess.run(
        [os.environ["FARLINE"], *map(str, arguments)],
        cwd=folder,
        env=os.environ | {"FARLINE_CLUSTER": str(cluster)},
        capture_output=True,
        text=True,
        errors="replace",
        timeout=120,
    )


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    sizes = ["--memory", "256MiB", "--history", "32MiB", "--log", "64MiB"]
    try:
        started = run(folder / "cluster", folder, ["up", *sizes, "--checkpoint-every", "never"])
        assert started.returncode == 0, started.stderr
        yield folder / "cluster"
    finally:
        run(folder / "cluster", folder, ["down"])


@pytest.fixture
def farline(cluster, tmp_path):
    """Runs the command in the test's own folder, and returns the completed process."""
    return lambda *arguments: run(cluster, tmp_path, arguments)

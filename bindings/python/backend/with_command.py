"""Builds the package with maturin, after putting the `farline` command in it for local clusters."""

import argparse
import json
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import get_requires_for_build_wheel, prepare_metadata_for_build_wheel

__all__ = ["build_wheel", "get_requires_for_build_wheel", "prepare_metadata_for_build_wheel"]

COMMAND = Path("python/farline/bin/farline")


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    parser = argparse.ArgumentParser()
    parser.add_argument("--profile", default="release")
    profile = parser.parse_known_args(maturin.get_maturin_pep517_args(config_settings))[0].profile
    cargo = ["cargo", "build", "--package=farline-cli", "--bin=farline", f"--profile={profile}"]
    messages = subprocess.check_output([*cargo, "--message-format=json-render-diagnostics"])
    [built] = filter(None, (json.loads(line).get("executable") for line in messages.splitlines()))
    COMMAND.parent.mkdir(exist_ok=True)
    shutil.copy(built, COMMAND)
    try:
        return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)
    finally:
        shutil.rmtree(COMMAND.parent)

"""What the scripts here share. Each runs $FARLINE, and exits 1 while its bug shows, 0 if it does not, and 2 if it could not run."""
import os, signal, subprocess, sys, tempfile, time, traceback

FARLINE = os.path.abspath(os.environ.get("FARLINE", "target/release/farline"))
children = []


def start(*command, **options):
    children.append(subprocess.Popen(command, start_new_session=True, text=True, **options))
    return children[-1]


def farline(*arguments, check=True):
    return subprocess.run([FARLINE, *arguments], capture_output=True, text=True, timeout=40, check=check)


def until(what, holds):
    deadline = time.monotonic() + 20
    while not holds():
        assert time.monotonic() < deadline, f"it took too long until {what}"
        time.sleep(0.2)


def conclude(shows):
    """Asks `shows` in a folder of its own, which has room for a cluster, and leaves nothing behind."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as folder:
        try:
            os.chdir(folder)
            os.environ["FARLINE_CLUSTER"] = f"{folder}/lab"
            status = int(shows())
        except Exception:
            traceback.print_exc()
            status = 2
        finally:
            for child in children:
                if child.poll() is None:
                    os.killpg(child.pid, signal.SIGKILL)
                    child.wait()
            if os.path.exists(f"{folder}/lab"):
                farline("down", check=False)
    sys.exit(status)

#!/usr/bin/env python3
"""A node in the background of a terminal with `stty tostop` is stopped at its next log line.

It runs $FARLINE, and exits 1 while the bug shows, 0 if it does not, and 2 if it could not run.
"""
import fcntl, os, pty, select, signal, subprocess, sys, tempfile, termios, traceback

children = []


def start(*command, **options):
    children.append(subprocess.Popen(command, start_new_session=True, text=True, **options))
    return children[-1]


def farline(*arguments, check=True):
    return subprocess.run([FARLINE, *arguments], capture_output=True, text=True, timeout=40, check=check)


def shows():
    farline("secret")
    screen, terminal = pty.openpty()
    modes = termios.tcgetattr(terminal)
    modes[3] |= termios.TOSTOP
    termios.tcsetattr(terminal, termios.TCSANOW, modes)
    # The shell gives the node a process group of its own. `farline down` ends it.
    start("bash", "-mc", '"$0" node --nodes=3 --memory=64MiB & echo $! > pid; read', FARLINE,
          stdin=terminal, stdout=terminal, stderr=terminal, env=os.environ | {"RUST_LOG": "info"},
          preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
    said = b""
    for _ in range(200):
        if select.select([screen], [], [], 0.1)[0]:
            said += os.read(screen, 4096)
        if b"INFO" in said:
            return False
        if os.path.exists("pid") and (pid := open("pid").read().strip()):
            if open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[0] == "T":
                os.kill(int(pid), signal.SIGKILL)
                print("the node has been stopped")
                return True
    raise TimeoutError(f"the node has neither logged nor stopped: {said}")


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
with tempfile.TemporaryDirectory() as folder:
    try:
        FARLINE = os.path.abspath(os.environ["FARLINE"])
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

#!/usr/bin/env python3
"""Bug 50: a map that reached etcd damaged stays unreadable if its author never writes it again.

The script plays that author: it stores the map with one bit flipped, beside the checksum of the true one.

It runs $FARLINE, and exits 1 while the bug shows, 0 if it does not, and 2 if it could not run.
"""
import base64, json, os, signal, socket, subprocess, sys, tempfile, time, traceback, urllib.request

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


def shows():
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        client, peer = (f"http://127.0.0.1:{it.getsockname()[1]}" for it in (one, other))
    start("etcd", "--name=a", "--data-dir=etcd", f"--listen-client-urls={client}", f"--advertise-client-urls={client}",
          f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", f"--initial-cluster=a={peer}",
          stderr=subprocess.DEVNULL)
    os.environ.update(FARLINE_CLUSTER=f"{client.replace('http', 'etcd')}/lab", FARLINE_SECRET_FILE=os.path.abspath("secret"))
    farline("secret")
    for machine in range(3):
        start(FARLINE, "node", "--nodes=3", f"--machine=m{machine}", "--memory=64MiB", stderr=subprocess.DEVNULL)
    until("the cluster serves", lambda: farline("status", check=False).returncode == 0)
    farline("table", "create", "t", "--records=1", "x:u64")

    def ask(call, request):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(opener.open(f"{client}/v3/kv/{call}", json.dumps(request).encode(), 10))

    encode = lambda value: base64.b64encode(value).decode()
    both = {"key": encode(b"/farline/lab/map"), "range_end": encode(b"/farline/lab/map/")}
    held = ask("range", both)["kvs"]
    damaged = bytearray(base64.b64decode(held[0]["value"]))
    damaged[len(damaged) // 2] ^= 0x80
    held[0]["value"] = encode(damaged)
    ask("txn", {"success": [{"request_put": {"key": it["key"], "value": it["value"]}} for it in held]})
    time.sleep(10)
    # A restore must read the map from etcd, while a client would go to the nodes that it remembers.
    ended = farline("restore", check=False)
    print("10 s later, a restore says:", ended.stderr)
    return "damaged" in ended.stderr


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

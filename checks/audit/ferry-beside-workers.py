"""Bug 92: a shard's last replica cannot exchange large packets with the two other survivors, and each of those machines has
eight workers. A client that reaches all three must be served within 5 s, or the exit status is 1.

--every-packet loses small ones too. --control has no workers. --time-workers holds them to the 5 s too.
"""
import base64, ctypes, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, urllib.request
sys.dont_write_bytecode = True
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lab"))
import namespaces
from etcd_by_hand import opened_in
namespaces.enter()  # It also needs etcd, nft and the Python package.
switch = namespaces.Switch()
FARLINE, CONTROL = os.path.abspath(os.environ.get("FARLINE", "target/release/farline")), "--control" in sys.argv
D, T0, nodes, children, hosts = tempfile.mkdtemp(prefix="farline-", dir="/dev/shm"), time.monotonic(), {}, [], {}
os.environ.update(HOME=D, FARLINE_CLUSTER="etcd://10.0.0.1:21379/lab", NO_COLOR="1", OPENBLAS_NUM_THREADS="1")
now = lambda: time.monotonic() - T0
ip = lambda m: f"10.0.0.{10 + m}"
address = lambda node: f"{ip(node[0])}:{21000 + node[1]}"  # A node is (machine, number on it).
def say(text): print(f"[{now():6.2f}] {text}", flush=True)
def on(m): return hosts[m].launcher
def spawn(*arguments, log):
    file = open(f"{D}/{log}.log", "a")
    children.append(subprocess.Popen(list(map(str, arguments)), stdout=file, stderr=file, cwd=D, start_new_session=True))
    return children[-1]
def run(*arguments, seconds=60):
    try: done = subprocess.run([FARLINE, *map(str, arguments)], capture_output=True, text=True, cwd=D, timeout=seconds)
    except subprocess.TimeoutExpired: return -1, f"no answer in {seconds} s"
    return done.returncode, (done.stdout + done.stderr).strip()
def must(*arguments):
    status, output = run(*arguments)
    if status: raise RuntimeError(output)
    return output
def wait(what, test, seconds=30):
    end = now() + seconds
    while not (found := test()):
        if now() > end: raise RuntimeError("gave up waiting until " + what)
        time.sleep(0.02)
    return found
def machine(m):
    if m in hosts: return
    hosts[m] = namespaces.HeldHost(f"m{m}")
    switch.plug(f"v{m}", hosts[m], ip(m)); firewall(m)
def firewall(m, incoming=(), outgoing=()):
    chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {way} lo accept; {''.join(r + ';' for r in rules)} }}\n" for hook, way, rules in [("input", "iif", incoming), ("output", "oif", outgoing)])
    subprocess.run(on(m) + ["nft", "-f", "-"], input=f"flush ruleset\ntable ip f {{\n{chains}}}\n", text=True, check=True)
def start(node, count, *options):
    machine(node[0]); name = "n%d.%d" % node
    nodes[node] = spawn(*on(node[0]), FARLINE, "node", "--nodes", count, "--listen", address(node), "--data", f"{D}/{name}", "--agent-threads", 1, *options, log=name)
def enter(m):
    """Moves this thread, and those that it starts, to a machine."""
    for kind in "net", "uts":
        with open(f"/proc/{hosts[m].init}/ns/{kind}") as it: assert ctypes.CDLL(None).setns(it.fileno(), 0) == 0
class Map:
    def __init__(self, it):
        members = [(int(m["address"].split(":")[0].split(".")[3]) - 10, int(m["address"].split(":")[1]) - 21000) for m in it["members"]]
        self.raw, self.epoch, self.members = it, it["epoch"], members
        self.trailing = {i: s["trailing"]["cause"] for i, s in zip(members, it["standings"]) if s["trailing"]}
        self.active = [i for i in members if i not in self.trailing]
        self.holders = [[members[k] for k in s["holders"]] for s in it["shards"]]
        self.witnesses = self.holders[it["witness_shard"]]
        self.spares = sorted({n for h, s in zip(self.holders, it["shards"]) for n in h[len(s["since"]):]})
        self.is_calm = not self.trailing and not any(s["followers"] for s in it["shards"])
    def __str__(self):
        names = lambda some: " ".join("%d.%d" % n + (":" + self.trailing[n] if n in self.trailing else "") for n in some)
        return f"map {self.epoch}: active [{names(self.active)}] trailing [{names(self.trailing)}] witnesses [{names(self.witnesses)}] spares [{names(self.spares)}]" + " unsealed" * bool(self.raw["unsealed"])
def the_map():
    request = json.dumps({"key": base64.b64encode(b"/farline/lab/map").decode()}).encode()
    try: found = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://10.0.0.1:21379/v3/kv/range", request, 2))
    except OSError: return None
    opened = found.get("kvs") and opened_in(found)
    return opened and Map(opened["map"])
def main(story):
    status = 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        switch.hub.ip("link set lan address 02:00:00:00:00:01"); switch.hub.take_address("10.0.0.1", "lan"); must("secret")
        spawn("etcd", "--data-dir", D + "/etcd", "--listen-client-urls", "http://10.0.0.1:21379", "--advertise-client-urls", "http://10.0.0.1:21379", log="etcd")
        has_bug, verdict = story()
        print("BUG:" if has_bug else "OK:", verdict); status = int(has_bug)
    except Exception: print("COULD NOT RUN:", traceback.format_exc())
    finally:
        for child in children:
            if child.poll() is None: os.killpg(child.pid, signal.SIGKILL); child.wait()
        shutil.rmtree(D + "/etcd", ignore_errors=True)
        print("logs in", D) if os.environ.get("KEEP") else shutil.rmtree(D, ignore_errors=True)
        sys.stdout.flush(); os._exit(status)

WORKER = """
import farline, sys, time
client = farline.Client(timeout_seconds=120); table = client.open_table("t"); print("ready", flush=True); sys.stdin.readline()
while True:
    try: client.read(table, list(range(1024))); print(time.monotonic(), flush=True)
    except farline.Error: pass
    time.sleep(0.1)
"""
BIG = "" if "--every-packet" in sys.argv else "meta length gt 1000"
def story():
    import farline, numpy as np
    each, good = 0 if CONTROL else int(os.environ.get("WORKERS", 8)), int(os.environ.get("GOOD", 0))
    for m in range(5): start((m, 0), 5, "--history", "16MiB")
    wait("the first map", the_map)
    client = farline.Client(timeout_seconds=20); ids = np.arange(1024)
    table = client.create_table("t", np.dtype([("v", "i8")]), 1024); add = lambda: client.update(farline.Update().add(ids, table.field("v"), 1))
    add(); it = wait("calm", lambda: (it := the_map()).is_calm and it)
    holders = next(h for h in it.holders if len(set(h) & set(it.witnesses)) == 2)
    lonely = next(n[0] for n in holders if n not in it.witnesses); others = [n[0] for n in it.members if n not in holders]
    places = [on(m) for m in [lonely, *others] for _ in range(each)] + [[]] * good
    workers = [subprocess.Popen([*place, sys.executable, "-c", WORKER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) for place in places]
    children.extend(workers); assert all(w.stdout.readline() for w in workers)
    for w in workers: w.stdin.close()
    time.sleep(1); it = the_map(); assert it.is_calm and holders in it.holders
    firewall(lonely, [f"ip saddr {ip(m)} {BIG} drop" for m in others], [f"ip daddr {ip(m)} {BIG} drop" for m in others])
    for node in holders:
        if node[0] != lonely: nodes[node].kill()
    say(f"machine {lonely} is cut off from {others}, and the two other nodes have crashed; each survivor's machine has {each} workers")
    began, waits = now(), {}
    for what, call in [("read", lambda: client.read(table, ids)), ("update", add)]:
        try: call(); waits[what] = round(now() - began, 1)
        except farline.Error as error: waits[what] = round(now() - began, 1); say(f"{what}: {error}"); break
    if "--time-workers" in sys.argv:
        time.sleep(8); [w.kill() for w in workers]; end = time.monotonic()
        waits["workers"] = round(float(max(np.diff([T0 + began, *map(float, w.stdout), end]).max() for w in workers)), 1)
    say(the_map())
    return max(waits.values()) > 5, f"a client that reaches all three survivors was served after so many seconds: {waits}"

main(story)

"""The scenarios. Each may return a function with further checks, to be called once the record has been judged."""
import random, re, resource
from contextlib import ExitStack
from judge import SECOND, at, calls
from lab import *

ALL = {}


def scenario(name, *arguments, standard=True, **options):
    return lambda body: ALL.update({name: (body, arguments, options, standard)}) or body


def on(*hosts):
    """Matches the names of the clients on these hosts."""
    return f"({'|'.join(hosts)})-"


def longest(lab, kinds="read update", clients="", start=0, end=2**63):
    fits = lambda kind, client, began: kind in kinds and re.match(clients, client) and at(lab, start) <= began <= at(lab, end)
    return max((wait[0] for wait in lab.waits if fits(*wait[1:])), default=0)


def within(lab, promises, limit, what, **which):
    wait = longest(lab, **which)
    lab.expect(promises, wait <= limit, f"= {what}: {wait} s")


def survives(lab, promises):
    """These promises hold if nothing was lost or wrong, and the cluster came back."""
    return lambda: lab.expect(promises, all(held for ids, held, _ in lab.checks if {"B3", "D4"} & set(ids.split())), "nothing lost, and whole again")


def copied(lab):
    return sum(node["activity"]["totals"]["bytes_copied"] for node in lab.status()["nodes"] if node["activity"])


# No fault, and crashes.

@scenario("calm", plant=True)
@scenario("calm-harsh", disorder="harsh", standard=False)
def calm(lab):
    """No fault. It is the control, and has faults planted in its record."""
    sleep(8)
    nodes = lab.status()["nodes"]
    lab.expect("B14", all(node["gaps_opened"] and node["writes_held"] for node in nodes), "every agent has reordered and held back")

    def last_checks():
        seconds = [line for path in lab.dir.glob("*.load") for line in lines(path) if lab.began < line["t"] <= lab.began + 8 * SECOND]
        share = sum(line["committed"] for line in seconds) / (8 * lab.rate * lab.loaders)
        if lab.disorder == "mild":
            lab.expect("B11", share > 0.9 and longest(lab) < 1, f"= {share:.0%} of the moves offered were committed")
    return last_checks


@scenario("kill-pairs")
@scenario("kill-pairs-harsh", disorder="harsh", standard=False)
def kill_pairs(lab):
    """Two die at once, with and without the sequencer."""
    for ranks in [(0, 1), (1, 2), (0, 4), (2, 3)]:
        hosts = [lab.ranks()[rank] for rank in ranks]
        lab.kill(*hosts), lab.whole(3), lab.start(*hosts), lab.whole()


@scenario("kill-staggered", ballast=6)
def kill_staggered(lab):
    """The sequencer dies, and then the node that takes over: at its proposal, at its seal, as the map opens, and in the rebuild."""
    for line, gap in [("proposing an epoch", 0), ("sealed", 0), ("a map has opened", 0), ("a map has opened", 0.2)]:
        first, wait = lab.ranks()[0], lab.watch()
        lab.kill(first)
        second = wait(line) or lab.ranks()[0]
        sleep(gap), lab.kill(second), lab.whole(3), lab.start(first, second), lab.whole()


@scenario("restart-at-once")
def restart_at_once(lab):
    """Killed nodes are started again before anybody has noticed."""
    for ranks in [(0,), (0, 1), (2, 3)]:
        hosts = [lab.ranks()[rank] for rank in ranks]
        lab.kill(*hosts), lab.start(*hosts), lab.whole()
    return survives(lab, "D20")


@scenario("three-nodes", nodes=3)
@scenario("four-nodes", nodes=4)
def small(lab):
    """One dies, and then two, and they stay away for a while. On fewer than three machines only reads may go on."""
    short = []
    for count in [1, 2]:
        hosts, is_short = lab.ranks()[:count], lab.nodes - count < 3
        with lab.excused("update" * is_short, clients=""), lab.excused(clients=".*load" if is_short else "none"):
            lab.kill(*hosts), sleep(0.05)
            start = now()
            sleep(6 if is_short else 2)
            for command in ["verify", "checkpoint", "export tally tally.npy"] * is_short:
                text = lab.call(f"farline {command}", 20)
                lab.expect("D6", lab.code == 0, f"{command} on {lab.nodes - count} machines: {text[:200]}")
            short += [(start, now())] * is_short
            lab.start(*hosts)
        lab.whole()

    def last_checks():
        done = [call for call, answer in calls(lab) if answer["is"] == "ok" and any(a < call["t"] and answer["t"] < b for a, b in short)]
        updates = sum("do" in call for call in done)
        lab.expect("B2", not updates, f"= on fewer than three machines: {updates} updates acknowledged, {len(done) - updates} reads")
        within(lab, "D6", 5, "longest read", kinds="read")
    return last_checks


@scenario("third-crash-in-rebuild", nodes=6, ballast=8)
def third_crash(lab):
    """One dies. Updates are acknowledged again, on three machines. Then two more die before the rebuild has ended."""
    for ranks in [(1, 0, 2), (3, 0, 1), (2, 4, 5), (4, 1, 3)]:  # not every three nodes share a shard
        order, wait = lab.ranks(), lab.watch()
        hosts = [order[rank] for rank in ranks]
        lab.kill(hosts[0]), wait("a map has opened.*under_replicated=[1-9]")
        said = lab.call("farline update tally " + " ".join(f"{id}.moves+=1" for id in range(100, 256)))
        lab.kill(*hosts[1:]), sleep(3)
        if "--give-up" in (advice := lab.call("farline salvage")):
            break
        lab.start(*hosts), lab.whole()
    else:
        return
    with lab.excused():
        lab.signal_clients("", SIGKILL)
        lab.note(lab.call(advice.split("\n")[-1].strip() + " --confirm-ended" * ("--confirm-ended" not in advice.split("\n")[-1]))), lab.whole(3)
        gone = sum(int(id) >= 100 for id in lab.call("farline table lost tally").split())
    lab.expect("B3", said != "committed" or not gone, f"= an update of 156 records was {said} after the first failover, and {gone} of those are now lost")
    lab.call("audit final op-final", 40)  # what is left must still fit the history
    lab.rolled_back = True
    return lambda: lab.expect("D50", not any("ILLEGAL" in check[2] for check in lab.checks), "the records that are left fit the history")


# Members that trail.

@scenario("trail-and-return")
def trail_and_return(lab):
    """A member, and then the sequencer, is paused for 3 s. It must trail, copy nothing, and come back."""
    before = copied(lab)
    for rank in [2, 0]:
        host = lab.ranks()[rank]
        lab.stop(host), sleep(1.5)
        states = {node["machine"]: node["state"] for node in lab.status()["nodes"]}
        lab.expect("D7 D51", states.get(host) == "trailing", f"status says {states}")
        sleep(max(0, 3 - (now() - lab.faults[-1]) / SECOND)), lab.wake(host)
        woke = now()
        lab.whole()
        lab.expect("D8", now() - woke < 5 * SECOND, f"= active again {(now() - woke) / SECOND:.1f} s after waking")
    lab.expect("D8", copied(lab) == before, f"{copied(lab) - before} bytes were copied")

    def last_checks():
        within(lab, "D7", 1, "longest wait of clients on other machines", clients="c")
        failed = sum(call.get("pinned", False) and answer.get("error") == "SnapshotTooOld" for call, answer in calls(lab))
        failed += sum("error" in line for line in lines(lab.dir / "c1-export.exports"))
        lab.expect("D34", not failed, f"= {failed} exports and reads at pinned snapshots failed")
    return last_checks


@scenario("pause-nodes", standard=False)
def pause_nodes(lab):
    """One or two nodes are paused, for less and more than it takes to be lost."""
    for seconds, ranks in [(s, r) for s in (0.3, 3, 7) for r in [(0,), (2,), (0, 1)]]:
        lab.pause([lab.ranks()[rank] for rank in ranks], seconds), sleep(1), lab.whole(active=False)


@scenario("trail-kill-two", "stop", envelope=False, tables=True)
@scenario("cut-off-kill-two", "cut", envelope=False)
def trail_kill_two(lab, how):
    """A member is paused or cut off, and trails. Two others die, and 1 s later it is back."""
    for ranks in [(2, 0, 1), (0, 1, 2), (4, 1, 3)]:
        order, wait = lab.ranks(), lab.watch()
        host, *dead = [order[rank] for rank in ranks]
        with lab.excused(clients=on(host)):
            lab.stop(host) if how == "stop" else lab.isolate(host)
            lab.set_aside(wait, host), sleep(1.5)
            with lab.excused():
                lab.kill(*dead), sleep(1), lab.wake(host), lab.heal()
        lab.whole(3), lab.start(*dead), lab.whole()
    return survives(lab, "D9")


@scenario("slow-kill-two", exports=False, ballast=0, rate=10_000, envelope=False)
def slow_kill_two(lab):
    """A member is 40 ms away, and trails. Two others die, so it has to serve."""
    host, wait = lab.order[0], lab.watch()
    lab.delay(host, 40), lab.set_aside(wait, host)
    for ranks in [(0, 1), (1, 3)]:
        sleep(2)
        dead = [[other for other in lab.ranks() if other != host][rank] for rank in ranks]
        lab.kill(*dead), sleep(4), lab.start(*dead), lab.whole(active=False, slow=host)
    lab.delay(host, 0), lab.whole()
    return survives(lab, "D9")


@scenario("narrow-link", False, 100, ballast=2, standard=False)
@scenario("narrow-link-kill-two", True, 100, ballast=2, standard=False, envelope=False)
def narrow_link(lab, two, mbit):
    """A member's link falls to 100 Mbit/s. Then one other dies, or two."""
    host = lab.order[2]
    with lab.excused(clients=on(host)):
        lab.narrow(host, mbit), sleep(6), lab.kill(*lab.order[: 1 + two]), sleep(20), lab.narrow(host, None)
    lab.whole(4 - two)


@scenario("narrow-link-no-room", memory_mib=112, log_mib=1, exports=False, hasty=False, standard=False, envelope=False)
def narrow_link_no_room(lab):
    """A member's link falls to 8 Mbit/s. The tables do not fit on the four others, and the logs are small."""
    host = lab.order[2]
    with lab.excused(clients=on(host)):
        lab.narrow(host, 8), sleep(25), lab.narrow(host, None)
    lab.whole()


@scenario("catch-up-kill-two", rate=80_000, tables=True)
def catch_up_kill_two(lab):
    """A member wakes from 3 s of pause. The sequencer and another die as it replays, as it is sealed to come back, and once it is back."""
    for line in [None, "proposing an epoch", "sealed", "this node is active again"]:
        sequencer, other, host = lab.ranks()[:3]
        lab.stop(host), sleep(3)
        wait = lab.watch()
        lab.wake(host), wait(line, 9) if line else sleep(0.03)
        lab.kill(sequencer, other), lab.whole(3), lab.start(sequencer, other), lab.whole()
    return survives(lab, "D9")


@scenario("spares-die", envelope=False, tables=True)
def spares_die(lab):
    """A member stays slow. One other dies, and its replacement as a spare dies too, while the slow one still needs their logs."""
    for gap in [0.05, 0.6]:
        order, wait = lab.ranks(), lab.watch()
        lab.stutter(order[2], 400, 10), lab.set_aside(wait, order[2]), sleep(2)
        lab.kill(order[3]), wait("a map has opened.*lost"), sleep(gap), lab.kill(order[0]), lab.wake(order[2])
        lab.whole(3), lab.start(order[3], order[0]), lab.whole()
    return survives(lab, "D9")


@scenario("two-trail-kill-two", envelope=False, tables=True)
def two_trail_kill_two(lab):
    """Two members trail, so three are active. Two of those die, and the first two wake."""
    for ranks in [(0, 1), (1, 2)]:
        trailing, wait = lab.ranks()[1:3], lab.watch()
        lab.stop(*trailing), lab.set_aside(wait, *trailing), sleep(1.5)
        dead = [[host for host in lab.ranks() if host not in trailing][rank] for rank in ranks]
        lab.kill(*dead), lab.wake(*trailing), lab.whole(3), lab.start(*dead), lab.whole()
    return survives(lab, "D9")


@scenario("log-budget", log_mib=16, envelope=False)
def log_budget(lab):
    """With a small log, a slow member falls behind, and its shards are copied. Two others die meanwhile."""
    order, wait = lab.ranks(), lab.watch()
    lab.stutter(order[2], 900, 2)
    lab.expect("D10", wait('a map has opened.*"behind"', 30), "the member is behind")
    lab.kill(*order[:2]), lab.wake(order[2]), lab.whole(3), lab.start(*order[:2]), lab.whole()
    return survives(lab, "D10")


@scenario("no-room", log_mib=16, memory_mib=110, envelope=False, standard=False)
def no_room(lab):
    """The tables fit on five nodes, but not on four. One dies, and stays away for 20 s."""
    lab.kill(host := lab.order[2]), sleep(20), lab.note(f"log: {lab.metric(lab.order[0], 'log_bytes') / 2**20:.0f} MiB"), lab.start(host), lab.whole()


def longest_log_mib(lab, hosts):
    return max(lab.metric(host, "log_bytes") for host in hosts) / 2**20


@scenario("slow-for-long-kill-two", False, rate=200_000, envelope=False)
@scenario("slow-for-long-well-kill-two", True, rate=200_000, standard=False)
def slow_for_long(lab, mended):
    """A member runs a twentieth of the time for 25 s, so it keeps up or is replaced. Two others die. In the second form it is well again by then."""
    order = lab.ranks()
    lab.stutter(order[2], 95, 5)
    end, others, peak = time.time() + 25, order[:2] + order[3:], 0
    while (size := longest_log_mib(lab, others)) < 420 and time.time() < end:
        peak = max(peak, size)
        sleep(0.3)
    lab.note(f"= the longest log has {size:.0f} MiB, and had up to {max(peak, size):.0f}")
    if mended:
        lab.wake(order[2])
    lab.kill(*order[:2]), sleep(15 - 10 * mended), lab.wake(order[2]), lab.whole(3)
    return survives(lab, "D9")


@scenario("long-log-slow-member", False, rate=200_000, envelope=False, standard=False)
@scenario("long-log-well-member", True, rate=200_000, standard=False)
def long_log(lab, mended):
    """A member misses 4 s of a heavy load, nearly all that it may without being replaced. Two others die, and it runs a twentieth of the time, or is well."""
    order, wait = lab.ranks(), lab.watch()
    before = lab.metric(order[2], "bytes_replayed_total")
    lab.stop(order[2]), sleep(4)
    size, was_replaced = longest_log_mib(lab, order[3:]), wait(f'a map has opened.*{lab.ip[order[2]]}:7400, "(lost|behind)', 0.01)
    lab.kill(*order[:2]), lab.wake(order[2]) if mended else lab.stutter(order[2], 95, 5)
    sleep(15 - 10 * mended), lab.wake(order[2]), lab.whole(3)
    replayed = (lab.metric(order[2], "bytes_replayed_total") - before) / 2**20
    lab.expect("audit", size >= 1 and replayed >= 1 and not was_replaced,
               f"= a log had {size:.0f} MiB at the crashes, and the member, which was {'replaced' if was_replaced else 'kept'}, replayed {replayed:.0f} MiB")
    return survives(lab, "D9")


def down_to_two(lab):
    """Pauses one of five nodes until it has left the map, and then two more until they trail. Returns those three, and the other two."""
    paused = lab.ranks()[-1:]
    lab.stop(*paused), lab.whole(4)
    paused, wait = paused + lab.ranks()[-2:], lab.watch()
    lab.stop(*paused[1:]), lab.set_aside(wait, *paused[1:]), sleep(0.3)
    return paused, [host for host in lab.members if host not in paused]


@scenario("last-two-crash", False, envelope=False)
@scenario("last-two-salvage", True, envelope=False, standard=False)
def last_two(lab, salvage):
    """Three members are paused, so the map is left with two. Those die, and the three wake: two crashes, and three well machines."""
    with lab.excused():
        paused, dead = down_to_two(lab)
        lab.kill(*dead), lab.wake(*paused)
    sleep(10)
    if salvage and "--give-up" in (advice := lab.call("farline salvage")):
        lab.note(lab.call(f"farline salvage --confirm-ended --give-up {' '.join(lab.ip[host] + ':7400' for host in dead)}")), lab.whole(3)
    lab.start(*dead), lab.whole()
    return lambda: (survives(lab, "D13")(), within(lab, "D4", 5, "longest wait with no operator"))


@scenario("three-paused", envelope=False)
def three_paused(lab):
    """Three of five are paused together for 7 s, so some shards are out of reach."""
    with lab.excused():
        lab.stop(*(hosts := lab.ranks()[:3])), sleep(3)
        text = lab.call("farline get graph 0..1000", 3)
        lab.expect("D22", lab.code != 0, f"a read gets no answer: {text[:100]}")
        sleep(1), lab.wake(*hosts)
    lab.whole()
    return survives(lab, "D22")


@scenario("slow-one", 1, exports=False, standard=False, hasty=False, rate=10_000)
@scenario("slow-two", 2, exports=False, standard=False, hasty=False, rate=10_000)
@scenario("slow-three", 3, exports=False, hasty=False, envelope=False, ballast=0, rate=3000)
def slow(lab, count):
    """Adds to the round trip of some hosts, the sequencer's among them. Their own clients are excused."""
    hosts = lab.order[:count]
    with lab.excused(clients=on(*hosts)):
        for ms in [20, 90, 180]:
            [lab.delay(host, ms) for host in hosts]
            sleep(5)
        active = sum(node["state"] == "active" for node in lab.status(15)["nodes"])
        lab.expect("D12", active >= 3, f"{active} members are active")
        [lab.delay(host, 0) for host in hosts]
    lab.whole()


@scenario("slow-three-at-once", exports=False, hasty=False, envelope=False, ballast=0, rate=3000, standard=False)
def slow_at_once(lab):
    """Three hosts of five, the sequencer's among them, are 180 ms away from one moment to the next."""
    hosts = lab.order[:3]
    with lab.excused(clients=on(*hosts)):
        [lab.wire(host) for host in hosts], sleep(0.5)
        [lab.delay(host, 180) for host in hosts], sleep(14)
        [lab.delay(host, 0) for host in hosts]
    lab.whole()


@scenario("stutter-three", hasty=False, envelope=False, standard=False)
def stutter_three(lab):
    """Three of five nodes are stopped for about 0.9 s at a time, and run for 10 ms between."""
    [lab.stutter(host, 800 + 70 * rank, 10) for rank, host in enumerate(lab.order[:3])]
    sleep(15), lab.wake(*lab.order[:3]), lab.whole()


@scenario("lossy-node", standard=False, hasty=False)
def lossy(lab):
    """One host loses 1, 5 and 20% of what it is sent."""
    host = lab.order[2]
    for percent in [1, 5, 20]:
        with lab.excused(clients=on(host)):
            lab.drop(host, f"iif eth0 numgen random mod 100 < {percent}"), sleep(10), lab.heal()
        lab.whole()


# Writers.

def victims(lab, name, hosts, steps=range(4), stops=1):
    """Starts writers that stop themselves in a commit, and waits until they have."""
    started = [lab.client(host, f"victim{name}-{step}", "victim", f"{step} {stops}") for step in steps for host in hosts]
    end = time.time() + 20
    while not all(map(is_still, started)) and time.time() < end:
        sleep(0.002)
    return started


def is_still(process):
    return process.poll() is not None or Path(f"/proc/{process.pid}/stat").read_text().split()[2] in "TZ"


def wake_all(processes):
    [process.send_signal(SIGCONT) for process in processes]


@scenario("writers")
def writers(lab):
    """Writers stop at each step of a commit for 0.3 s, for 3 s and for good. Then whole pipelined workers do."""
    for seconds in [0.3, 3, None]:
        stopped = victims(lab, seconds, ["c1", lab.order[1]])
        sleep(seconds or 0), [victim.send_signal(SIGCONT) if seconds else lab.end(victim) for victim in stopped], sleep(1.5)
    for seconds in [0.3, 3]:
        lab.pause_clients(on("c0", lab.order[-1]), seconds), sleep(1)
    lab.signal_clients("c0-", SIGKILL), sleep(2)

    def last_checks():
        within(lab, "B9", 2, "longest update of the others", kinds="update"), within(lab, "D32", 0.5, "longest read", kinds="read", clients=".*rec")
        logs = [lines(path) for path in lab.dir.glob("*victim3-*.ops")]
        lab.expect("D30", any(line.get("error") == "Paused" for log in logs for line in log) and all(log[-1]["is"] in ("ok", "refused") for log in logs),
                   "after 3 s some updates ended as Paused, and every writer worked on")
    return last_checks


@scenario("short-pause-in-failover", etcds=5, ballast=0, rate=8000, exports=False, hasty=False, standard=False)
def short_pause_in_failover(lab):
    """Workers pause for 0.4 s as the machines of the sequencer and of etcd's leader lose power."""
    for _ in range(4):
        hosts = list(dict.fromkeys([lab.etcd_leader(), *lab.ranks()]))[:2]
        lab.power_off(*hosts), lab.pause_clients("c0-", 0.4), sleep(3)
        lab.whole(3), lab.power_on(*hosts), lab.whole()


@scenario("writer-short-pauses")
def short_pauses(lab):
    """A writer is stopped for 0.7 s at each of three steps of one commit. Another is stopped for 1 s, six times."""
    for seconds, stops in [(0.7, 3), (1, 6)]:
        stopped = victims(lab, stops, ["c1", lab.order[1]], ["each"], stops)
        for _ in range(stops):
            sleep(seconds - 0.04), wake_all(stopped), sleep(0.04)
        while any(victim.poll() is None for victim in stopped):
            wake_all(stopped), sleep(0.05)


@scenario("writer-mixed-pauses", loaders=0, standard=False)
def mixed_pauses(lab):
    """A writer is stopped at every step of one commit: once for 1 s, just before it says that it is ready, and otherwise for 0.22 s."""
    lab.signal_clients("", SIGTERM)
    [lab.client(host, "watch", "watch") for host in ["c0", "c1"]]
    for turn in range(4):
        stopped, stops = victims(lab, turn, ["c1"], ["each"], 30), iter([0.22, 0.22, 1])
        while stopped[0].poll() is None:
            sleep(next(stops, 0.22)), wake_all(stopped), sleep(0.002)
            while not is_still(stopped[0]):
                sleep(0.001)


@scenario("writer-pauses-then-dies", envelope=False, ballast=0, loaders=0, standard=False)
def pauses_then_dies(lab):
    """A writer is stopped for 0.8 s, goes on to its ready line, and dies, just as a member falls silent and etcd stands still."""
    lab.signal_clients("", SIGTERM), [lab.client(host, "watch", "watch") for host in ["c0", "c1"]]
    with lab.excused():
        for turn in range(6):
            host, stopped = lab.ranks()[4 - turn % 2], victims(lab, turn, ["c1"], ["each"], 4)
            sleep(0.8)
            for step in range(3):
                if step == 2:
                    lab.etcd["e"].send_signal(SIGSTOP), lab.stop(host)
                wake_all(stopped), sleep(0.03)
            lab.end(stopped[0]), sleep(4), lab.etcd["e"].send_signal(SIGCONT), sleep(1.5), lab.wake(host)
            sleep(1), lab.whole(active=False)


@scenario("writer-in-closure")
def in_closure(lab):
    """A writer is stopped for 4 s at the end of a transaction's closure. Nothing that it read changes meanwhile."""
    with lab.excused():
        lab.signal_clients(".*-rec", SIGTERM), sleep(0.3), lab.client("c1", "snap2", "snapshots")
        stopped = victims(lab, "", ["c1"], ["closure"])
        sleep(4), wake_all(stopped), sleep(1)


@scenario("writer-in-failover")
def writer_in_failover(lab):
    """Writers die or pause at each step of a commit, just as two machines fall silent, or one after the other."""
    for turn, gap in enumerate([0, 0.9]):
        hosts = lab.ranks()[:2]
        with lab.excused(clients=on(*hosts)):
            stopped = victims(lab, turn, ["c0", "c1"], stops=1)
            lab.isolate(hosts[0]), sleep(gap), lab.isolate(hosts[1]), sleep(3), wake_all(stopped), lab.heal()
        lab.whole(active=False)


@scenario("writer-dies-with-machine", "leader", etcds=5, loaders=0)
@scenario("writer-dies-etcd-down", "down", loaders=0, envelope=False)
def writer_dies(lab, etcd):
    """A writer dies just after it has said that its batch is ready, and a member falls silent at that moment.
    In the first form, that member's machine has etcd's leader. In the second, etcd is down for 4 s. Readers watch."""
    lab.signal_clients("", SIGTERM)
    [lab.client(host, "watch", "watch") for host in ["c0", "c1"]]
    for turn in range(4):
        order = lab.ranks()
        host = lab.etcd_leader() if etcd == "leader" else order[4 - turn % 2]
        stopped = victims(lab, turn, ["c1"], ["each"], 4)
        for step in range(3):  # from before Lock to before Wait
            if step == 2 and etcd == "leader":
                lab.isolate(host)
            elif step == 2:
                lab.etcd["e"].kill(), lab.stop(host)
            wake_all(stopped), sleep(0.03)
        lab.end(stopped[0]), sleep(4)
        lab.heal() if etcd == "leader" else (lab.start_etcd("e"), sleep(2), lab.wake(host))
        sleep(1), lab.whole(active=False)


# The network.

def partition(lab, hurt, cuts, seconds=4):
    with lab.excused(clients=on(*hurt, "none")):
        [lab.cut(*cut) for cut in cuts]
        sleep(seconds), lab.heal()
    sleep(0.5), lab.whole(active=seconds > 5)


SPLITS = {
    "isolate-sequencer": lambda lab, r: (r[:1], [(r[:1], lab.rest(r[:1]))]),
    "split-2-3": lambda lab, r: (r[:2] + ["c1"], [(r[:2] + ["c1"], r[2:] + ["c0"])]),
    "mute-sequencer": lambda lab, r: (r[:1], [(r[:1], lab.rest(r[:1]), False)]),
    "deaf-member": lambda lab, r: (r[2:3], [(lab.rest(r[2:3]), r[2:3], False)]),
    "sequencer-link": lambda lab, r: ([], [(r[:1], r[2:3])]),
    "member-link-one-way": lambda lab, r: ([], [(r[3:4], r[4:5], False)]),
    "split-nodes-only": lambda lab, r: (r[:2], [(r[:2], r[2:])]),
    "bridge": lambda lab, r: (r[:2] + r[3:], [(r[:2], r[3:])]),
}


@scenario("partitions", 6, 4)
@scenario("partitions-long", 8, 8, standard=False)
def partitions(lab, count, seconds):
    """Cuts of each kind in turn, both ways and one way. The clients on the hosts concerned keep trying."""
    for name, choose in list(SPLITS.items())[:count]:
        lab.note(name), partition(lab, *choose(lab, lab.ranks()), seconds)
    return survives(lab, "D14 D16")


@scenario("one-link", 5, standard=False)
@scenario("one-link-of-four", 4, nodes=4, envelope=False, standard=False)
@scenario("one-link-of-three", 3, nodes=3, envelope=False, standard=False)
def one_link(lab, count):
    """One link between two members is down for 9 s. Every client can reach the others, so all must be served."""
    for one, other, both in [(0, 1, True), (count - 2, count - 1, True), (count - 1, 0, False), (1, 2, False)]:
        order = lab.ranks()
        partition(lab, [], [([order[one]], [order[other]], both)], 9), sleep(1)


@scenario("one-link-after-relapse", envelope=False, standard=False)
def link_after_relapse(lab):
    """A member is paused twice for a moment, so it trails for 7 s though it is well. Then one link between two others is down for 9 s."""
    for _ in range(2):
        lab.pause([lab.order[2]], 0.5), sleep(1)
    partition(lab, [], [(lab.order[3:4], lab.order[4:5])], 9)


@scenario("shared-route", local_clients=False, standard=False)
def shared_route(lab):
    """Clients with FARLINE_ROUTE=shared can reach every node. But one node or two cannot reach the other nodes, or one of them."""
    [lab.client("c1", f"rec{i}", "record") for i in range(3)], sleep(1)
    for cut, off in [([4], [0, 1, 2, 3]), ([0, 1], [2, 3, 4]), ([3], [4]), ([3, 4], [0, 1, 2]), ([1], [2, 3]), ([2, 3], [0, 1, 4])]:
        order = lab.ranks()
        partition(lab, [], [([order[rank] for rank in cut], [order[rank] for rank in off])], 9), sleep(1)


@scenario("client-cut-from-one", [0], [3])
@scenario("client-cut-from-two", [3, 4], [0, 1], envelope=False)
def client_cut(lab, *rounds):
    """A client's host loses its links to one node or two, with and without the sequencer. The other nodes could serve it."""
    for ranks in rounds:
        order, wait = lab.ranks(), lab.watch()
        lab.cut(["c0"], hosts := [order[rank] for rank in ranks]), sleep(3 + 3 * len(ranks)), lab.heal(), sleep(2), lab.whole(active=False)
        blamed = set(iter(lambda: wait("this node trails", 0.05), None))
        lab.expect("D62", not blamed, f"= with c0 cut from {hosts}, these members were set aside: {sorted(blamed) or 'none'}")
    return (lambda: within(lab, "D15", 5, "that client's longest wait", clients="c0")) if len(ranks) == 1 else None


@scenario("client-cut-of-three", nodes=3, envelope=False, standard=False)
def client_cut_of_three(lab):
    """A client's host loses its link to one node of three, which cannot be spared."""
    lab.cut(["c0"], lab.order[2:]), sleep(9), lab.heal(), lab.whole()


@scenario("client-cut-beside-fault", standard=False)
def client_cut_beside_fault(lab):
    """A client's host loses its link to one node, while another node is paused or dead."""
    for cut, rank, fault, gap in [(3, 4, lab.stop, 0), (0, 2, lab.kill, 0), (3, 0, lab.stop, 1), (1, 0, lab.kill, 1)]:
        order = lab.ranks()
        fault(order[rank]), sleep(gap), lab.cut(["c0"], [order[cut]]), sleep(9), lab.heal()
        lab.start(order[rank]) if fault == lab.kill else lab.wake(order[rank])
        sleep(2), lab.whole(active=False)


@scenario("crawling-link", "c0", standard=False)
@scenario("crawling-link-of-members", 3, standard=False)
def crawling_link(lab, near):
    """One link loses the packets that the kernel has merged, so it crawls but is never down. Then another node is paused too."""
    for far, paused in [(1, None), (2, 4), (0, 2)]:
        order = lab.ranks()
        ends = [near if near == "c0" else order[near], order[far]]
        for host, other in [ends, ends[::-1]]:
            lab.drop(host, f"ip saddr {lab.ip[other]} meta length > 1500")
        lab.pause([order[paused]], 9) if paused else sleep(9)
        lab.heal(), sleep(2), lab.whole(active=False)


@scenario("bad-client-host", ballast=0, rate=8000, standard=False)
def bad_client_host(lab):
    """A host with workers and no node is far away, loses packets, gets no answers, or keeps pausing. The others must be served."""
    epochs = [lab.status()["epoch"]]

    def mend(what):
        lab.heal(), lab.delay("c0", 0), sleep(1.5), epochs.append(lab.whole(active=False)["epoch"])
        lab.note(f"= {epochs[-1] - epochs[-2]} changes of map with {what}")
    with lab.excused(clients="c0-"):
        for ms in [300, 1100]:
            lab.delay("c0", ms), sleep(9), mend(f"{ms} ms of delay")
        lab.drop("c0", "iif eth0 numgen random mod 100 < 25"), sleep(12), mend("25% of loss")
        lab.cut(lab.members, ["c0"], False), sleep(7), mend("no answers")
        for _ in range(12):
            lab.pause_clients("c0-", 0.7), sleep(0.01)
        lab.stops.clear(), mend("pauses of 0.7 s")


@scenario("slow-client-host", ballast=0, rate=8000, standard=False)
def slow_client_host(lab):
    """A host with workers and no node is 1.1 s away from every node alike. No member may be set aside."""
    lab.delay("c0", 0), sleep(1)
    wait = lab.watch()
    with lab.excused(clients="c0-"):
        lab.delay("c0", 1100), sleep(15), lab.delay("c0", 0)
    blamed = list(iter(lambda: wait("this node trails", 0.05), None))
    lab.expect("D62", not blamed, f"= these healthy members were set aside: {blamed or 'none'}"), lab.whole(active=False)


@scenario("stalled-connection", standard=False)
def stalled_connection(lab):
    """One TCP connection into a node goes silent at a time, while new ones work."""
    epoch, draws = lab.status()["epoch"], random.Random(lab.seed)
    for _ in range(6):
        host = draws.choice(lab.members)
        peers = re.findall(r"(10\.9\.0\.\d+):(\d+)\s*$", sh(f"{lab.inside(host)} ss -Htn state established sport = :7400"), re.M)
        ip, port = draws.choice([peer for peer in peers if peer[0] != lab.ip[host]])
        lab.drop(host, f"ip saddr {ip} tcp sport {port}"), sleep(2.5)
    changes = lab.status()["epoch"] - epoch
    lab.heal()
    return lambda: lab.expect("D17", not changes and longest(lab) < 2, f"= {changes} changes of map, and a longest wait of {longest(lab)} s")


@scenario("stalled-connection-of-sequencer", local_clients=False, standard=False)
def stalled_connection_of_sequencer(lab):
    """The same for the sequencer's connection to a member, and then for the members' connections to the sequencer, which chance seldom picks."""
    changes = []
    for caller, called in [(0, 4), (1, 0), (2, 0), (3, 0), (4, 0)]:
        order, epoch = lab.ranks(), lab.status()["epoch"]
        ip = lab.ip[order[caller]]
        for port in re.findall(rf"{ip}:(\d+)\s*$", sh(f"{lab.inside(order[called])} ss -Htn state established sport = :7400"), re.M):
            lab.drop(order[called], f"ip saddr {ip} tcp sport {port}"), sleep(2.5), lab.heal()
        changes.append(lab.status()["epoch"] - epoch), lab.whole()
    return lambda: lab.expect("D17", not any(changes) and longest(lab) < 2, f"= {changes} changes of map, and a longest wait of {longest(lab)} s")


HALF_FAULTS = {
    "large-packets": ("iif eth0 meta length > 1000",),
    "new-connections": ("iif eth0 tcp dport 7400 tcp flags syn",),
    "resets": ("iif eth0 tcp dport 7400", "reject with tcp reset"),
    "incoming-links": ("iif eth0 tcp dport 7400",),
    "outgoing-links": ("iif eth0 tcp sport 7400",),
}


def half_fault(lab, name):
    """One host loses some kind of packet for 9 s: a member, and then the sequencer. A new client starts meanwhile."""
    for rank in [3, 0]:
        host = lab.ranks()[rank]
        with lab.excused(clients=on(host)):
            lab.drop(host, *HALF_FAULTS[name]), sleep(0.5), lab.client("c0", f"rec{rank}", "record"), sleep(8.5), lab.heal()
        sleep(2), lab.whole(active=False)


for name in HALF_FAULTS:
    scenario(f"host-loses-{name}", name, standard=False)(half_fault)


@scenario("no-new-connections", [3], [0], [3, 4], [0, 1], standard=False)
@scenario("no-new-connections-of-three", [2], [0], [0, 1], nodes=3, envelope=False, standard=False)
def no_new_connections(lab, *rounds):
    """Some hosts take no new connections for 9 s. A client starts beside another node, and one on a host with none. A third loses its links to them."""
    for number, ranks in enumerate(rounds):
        order = lab.ranks()
        hosts = [order[rank] for rank in ranks]
        for host in hosts:
            lab.drop(host, *HALF_FAULTS["new-connections"])
        lab.cut(["c1"], hosts)
        for host in ["c0", next(other for other in order if other not in hosts)]:
            lab.client(host, f"rec{number}", "record")
        sleep(9), lab.heal(), sleep(2), lab.whole(active=False)


@scenario("open-no-connections", [3, 4], [0, 1], standard=False)
def open_no_connections(lab, *rounds, but_to_each_other=False):
    """Two hosts can open no connection to another node for 12 s, though they take them. A client starts on each, and another loses two links."""
    for number, ranks in enumerate(rounds):
        order, wait = lab.ranks(), lab.watch()
        hosts = [order[rank] for rank in ranks]
        healthy = [host for host in order if host not in hosts]
        with lab.excused(clients=on(*hosts)):
            only_from = "ip saddr { " + ",".join(lab.ip[host] for host in healthy) + " } "
            for host in hosts:
                lab.drop(host, only_from * but_to_each_other + "iif eth0 tcp sport 7400 tcp flags syn")
            lab.cut(["c0"], healthy[:2])
            for host in hosts:
                lab.client(host, f"rec{number}", "record")
            sleep(12)
            blamed = [host for host in iter(lambda: wait("this node trails", 0.05), None) if host in healthy]
            lab.heal()
        lab.expect("D62", not blamed, f"= these healthy members were set aside: {blamed or 'none'}"), sleep(2), lab.whole(active=False)


@scenario("open-connections-to-each-other")
def open_connections_to_each_other(lab):
    """The same, but the two hosts can still call each other, as behind one firewall."""
    open_no_connections(lab, [3, 4], [0, 2], but_to_each_other=True)


@scenario("no-descriptors", standard=False)
@scenario("no-descriptors-of-three", nodes=3, envelope=False, standard=False)
def no_descriptors(lab):
    """A node can get no new descriptor for 9 s. A client starts on a host with no node."""
    pid = lab.node[lab.ranks()[-1]].pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    lowest_free = min({*range(limits[0] + 1)} - {int(path.name) for path in Path(f"/proc/{pid}/fd").iterdir()})
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (lowest_free, limits[1])), lab.fault(f"limit {pid} to {lowest_free} descriptors")
    lab.client("c0", "rec0", "record"), sleep(9)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits), sleep(2), lab.whole(active=False)


@scenario("no-connection-either-way-of-three", nodes=3, envelope=False)
def no_connection_either_way(lab):
    """A host can neither take a connection nor open one for 9 s, though its open ones work. A client starts on a host with no node."""
    host = lab.ranks()[-1]
    lab.drop(host, *HALF_FAULTS["new-connections"]), lab.drop(host, "iif eth0 tcp sport 7400 tcp flags & syn == syn")
    lab.client("c0", "rec0", "record"), sleep(9)
    lab.heal(), sleep(2), lab.whole(active=False)


@scenario("ferry-on-shared-route", ballast=0, rate=2000, exports=False, local_clients=False, hasty=False, envelope=False, standard=False)
def ferry_on_shared_route(lab):
    """Two nodes crash, and a shard's last replica is cut off from the two others for 13 s. Six clients on a host with no node share relays."""
    shards, witnesses = lab.holders()
    holders = next(holders for holders in shards if len(witnesses & set(holders)) == 2)
    dead, lonely = [host for host in holders if host in witnesses], [host for host in holders if host not in witnesses]
    for number in range(5):
        lab.client("c1", f"rec{number}", "record")
    sleep(1.5), lab.cut(lonely, [host for host in lab.members if host not in holders]), lab.kill(*dead)
    sleep(13), lab.heal(), lab.start(*dead), lab.whole(active=False)
    return lambda: (within(lab, "D77", 5, "longest wait on the direct route", clients=on("c0")),
                    within(lab, "D70", 5, "longest wait on the shared route", clients="c1-rec"))


@scenario("left-behind", nodes=3, later=5, ballast=0, rate=2000, exports=False, local_clients=False, hasty=False, envelope=False, standard=False)
def left_behind(lab):
    """While c0's clients are stopped, four nodes of five are cut off from all but them. The fifth hands over to three new ones, and loses power."""
    (*behind, last), empty, new = lab.order, lab.later[:2], lab.later[2:]
    memory_mib, lab.memory_mib = lab.memory_mib, 0  # so that each of the first three keeps every shard
    lab.start(*empty), lab.until(lambda status: sum(node["state"] == "active" for node in status["nodes"]) == 5, "five are active")
    lab.memory_mib, behind = memory_mib, behind + empty
    lab.client("c0", "rec0", "record"), sleep(2)
    with lab.excused():
        lab.signal_clients("c0-", SIGSTOP), lab.cut(behind, lab.rest(behind + ["c0"])), lab.start(*new)
        lab.whole(4), lab.power_off(last), lab.whole(3), lab.signal_clients("c0-", SIGCONT)
    sleep(10), lab.kill(*behind), lab.heal(), lab.whole(3)
    return lambda: within(lab, "D110", 5, "longest wait of the clients that woke", clients="c0")


@scenario("threads-stop", standard=False)
def threads_stop(lab):
    """Only some threads of a node stop, for 7 s: of a member, and then of the sequencer."""
    names = {re.sub(r"[-\d]*\n", "", path.read_text()) for path in Path(f"/proc/{lab.node['n0'].pid}/task").glob("*/comm")}
    for name, rank in [(name, rank) for name in sorted(names) for rank in [3, 0]]:
        with lab.thread_stopped(lab.ranks()[rank], rf"^{name}[-\d]*$"):
            sleep(7)
        sleep(1), lab.whole(active=False)


@scenario("unused-link-and-crash", local_clients=False, standard=False)
def unused_link(lab):
    """A link between two members is down, and no worker runs beside them. Then another dies."""
    for ranks in [(3, 4, 0), (1, 2, 0), (2, 3, 1), (1, 4, 2)]:
        order = lab.ranks()
        one, other, dead = (order[rank] for rank in ranks)
        lab.cut([one], [other]), sleep(2), lab.kill(dead), sleep(7), lab.note(lab.call("farline status").split("\n\n")[0])
        lab.heal(), lab.start(dead), lab.whole()


@scenario("crash-loop", standard=False, tables=True)
def crash_loop(lab):
    """The same two machines crash and restart again and again, for 40 s."""
    draws, end = random.Random(lab.seed), time.time() + 40
    while time.time() < end:
        lab.kill(host := draws.choice(lab.order[:2])), sleep(draws.choice([0, 0, 0.3])), lab.start(host), sleep(draws.uniform(0.05, 1.3))
    lab.whole()


# etcd.

@scenario("slow-etcd", standard=False)
def slow_etcd(lab):
    """etcd has a quorum, but is 100 ms away, and then 250 ms. Each time one member dies."""
    rounds = []
    for ms in [100, 250]:
        host, began = lab.ranks()[3], now()
        lab.delay("e", ms), sleep(0.5), lab.kill(host), sleep(10), lab.delay("e", 0), lab.start(host), lab.whole()
        rounds.append((f"longest wait with etcd {ms} ms away", began, now()))
    return lambda: [within(lab, "D1", 5, what, start=start, end=end) for what, start, end in rounds]


@scenario("slow-machine-leads-etcd", True, etcds=5, ballast=0, rate=5000, exports=False, hasty=False)
@scenario("slow-machine-follows-etcd", False, etcds=5, ballast=0, rate=5000, exports=False, hasty=False, standard=False)
def slow_with_etcd(lab, leads):
    """One machine is 150 ms away for 12 s, and nothing else is wrong. Its member of etcd is the leader, or in the control is not."""
    leader = lab.etcd_leader()
    host = leader if leads else next(host for host in lab.order if host != leader)
    with lab.excused(clients=on(host)):
        lab.delay(host, 150), sleep(12), lab.note(f"etcd's leader was {leader}, and is {lab.etcd_leader()}"), lab.delay(host, 0)
    lab.whole()
    return lambda: within(lab, "D7", 5, "longest wait of clients on other machines", clients="c")


@scenario("cut-from-etcd", standard=False)
def cut_from_etcd(lab):
    """One node cannot reach etcd, and another dies or is paused."""
    for cut, rank, fault in [(0, 3, lab.kill), (0, 1, lab.stop), (1, 0, lab.kill), (2, 0, lab.kill), (3, 0, lab.kill), (4, 0, lab.kill)]:
        order = lab.ranks()
        lab.cut([order[cut]], ["e"]), fault(order[rank]), sleep(7), lab.heal()
        lab.start(order[rank]) if fault == lab.kill else lab.wake(order[rank])
        lab.whole()


@scenario("power-with-etcd", etcds=5)
def power_with_etcd(lab):
    """The machines of the sequencer and of etcd's leader lose power: together, and then 1 s apart."""
    for gap in [0, 1]:
        order = lab.ranks()
        hosts = list(dict.fromkeys([lab.etcd_leader(), *order]))[:2]
        lab.power_off(hosts[0]), sleep(gap), lab.power_off(hosts[1]), lab.whole(3), lab.power_on(*hosts), lab.whole()
    return lambda: within(lab, "D19", 5, "longest wait")


@scenario("power-with-etcd-of-three", etcds=3, envelope=False, standard=False)
def etcd_of_three(lab):
    """etcd has three members on the nodes' machines, which the documents warn against. Two of those lose power for 10 s."""
    lab.power_off("n0", "n1"), sleep(10), lab.power_on("n0", "n1"), lab.whole()


@scenario("etcd-faults", etcds=5)
def etcd_faults(lab):
    """etcd's leader is paused, killed or cut off with its machine, just as a change of map is proposed."""
    for how in ["stop", "kill", "isolate"]:
        leader, wait = lab.etcd_leader(), lab.watch()
        host = next(host for host in lab.ranks() if host != leader)
        with lab.excused(clients=on(leader) if how == "isolate" else "none"):
            lab.stop(host), wait("suspecting a member|proposing an epoch")
            lab.isolate(leader) if how == "isolate" else lab.etcd[leader].send_signal(SIGSTOP if how == "stop" else SIGKILL)
            lab.fault(f"{how} etcd's leader {leader}"), sleep(5), lab.wake(host), lab.heal()
        lab.start_etcd(leader) if how == "kill" else lab.etcd[leader].send_signal(SIGCONT)
        sleep(1), lab.whole(active=False)
    return lambda: within(lab, "D19", 5, "longest wait")


@scenario("etcd-down")
def etcd_down(lab):
    """etcd is down: alone, then while a member would come back, and then while one dies."""
    lab.etcd["e"].kill(), lab.fault("kill etcd"), sleep(2)
    text = lab.call("farline get groups 0", 5)
    lab.expect("D18", lab.code == 0, f"a new client: {text[:60]}")
    alone = now()
    lab.start_etcd("e"), sleep(2)
    host, wait = lab.order[2], lab.watch()
    lab.stop(host), lab.set_aside(wait, host), sleep(0.5), lab.etcd["e"].kill(), lab.fault("kill etcd"), lab.wake(host), sleep(6)
    with lab.excused():
        lab.kill(lab.order[0]), sleep(3), lab.start_etcd("e")
    lab.whole(4)
    return lambda: within(lab, "D18", 1, "longest wait with etcd down and no other fault", end=alone)


# Load.

@scenario("overload-ends", False, envelope=False, hasty=False)
@scenario("overload-kill-two", True, envelope=False, hasty=False, standard=False)
def overload(lab, kill):
    """Eight loaders for each core send all that they can for 15 s. Then they offer no more, and finish what they have in flight.
    In the second form two nodes die meanwhile, and the other clients are not excused."""
    before = copied(lab)
    with lab.excused(clients=".*flood" if kill else ""):
        flood = [lab.loader((lab.members + ["c0"])[i % 6], f"flood{i}", 10**8, 65536) for i in range(8 * min(CORES, 8))]
        sleep(7), kill and lab.kill(*lab.ranks()[:2]), sleep(8)
        lab.signal_clients(".*flood", SIGTERM), lab.note("the overload has ended")
    ended = now()
    while any(loader.poll() is None for loader in flood) and now() < ended + 70 * SECOND:
        sleep(0.1)
    lab.note(f"= the flood's backlog was gone {(now() - ended) / SECOND:.1f} s after it had ended")
    status = lab.whole(5 - 2 * kill)
    if not kill:
        lab.expect("D3 D11", copied(lab) == before, f"= {copied(lab) - before} bytes were copied, and {len(status['nodes'])} members are left")
    return lambda: lab.note(f"= the other clients' longest wait: {longest(lab, clients='(?!.*flood)')} s")


# Operators.

@scenario("drain-and-join", nodes=6, ballast=6)
def drain_and_join(lab):
    """The sequencer is drained. Then two die while it is filled again, and two more while another is being drained."""
    host = lab.order[0]
    text = lab.call(f"farline drain {lab.ip[host]}:7400")
    lab.expect("D49", lab.code == 0 and lab.node[host].wait(10) == 0, text)
    dead, wait = lab.ranks()[:2], lab.watch()
    lab.start(host), wait(f"a map has opened.*joined=.{lab.ip[host]}"), sleep(0.2)
    lab.kill(*dead), lab.whole(4), lab.start(*dead), lab.whole()
    order = lab.ranks()
    drain = lab.spawn("op", "drain", f"{lab.farline} drain {lab.ip[order[3]]}:7400")
    sleep(0.3), lab.kill(*order[:2]), lab.whole(3)
    lab.expect("D49", drain.wait(30) == 0 and lab.node[order[3]].wait(10) == 0, "the drain ended well beside two crashes")
    return survives(lab, "D49")


@scenario("restore", redo="off")
@scenario("restore-after-reboot", 5, standard=False, redo="off")
@scenario("restore-after-reboot-of-four", 4, standard=False, redo="off")
def restore(lab, rebooted=0):
    """A checkpoint is taken under load while a member trails. Then everything dies. What is restored must have held during the checkpoint.
    In the other forms, five or four nodes come back with the same disks and an empty /dev/shm, as after a reboot or on machines from one snapshot."""
    lab.stop(lab.order[2]), sleep(0.5)
    start, text, end = now(), lab.call("farline checkpoint"), now()
    lab.note(text)
    name = text.partition(" is confirmed")[0].rpartition(" ")[2]
    with lab.excused():
        sleep(1), lab.signal_clients("", SIGKILL), lab.kill(*lab.members), lab.etcd["e"].kill(), sleep(0.5)
        lab.start_etcd("e")
        if rebooted:
            lab.start(*lab.members[:rebooted], program=f"""unshare --mount sh -c 'mount -t tmpfs none /dev/shm && exec "$@"' sh {lab.farline}"""), sleep(2)
            fewer = " --nodes 4 --force" * (rebooted == 4)
            for options in ["--nodes 4", "--nodes 4 --force", "--nodes 4 --confirm-ended"] if fewer else ["", "--force"]:
                text = lab.call(f"farline restore --checkpoint {name} {options}")
                lab.expect("D105", lab.code == 1, f"restore {options} ended with status {lab.code}: {text[:300]}")
            text = lab.call(f"farline restore --checkpoint {name} --confirm-ended{fewer}")
            lab.expect("D105", lab.code == 0, text), lab.whole(rebooted)
        else:
            lab.start(*lab.members), sleep(2), lab.note(lab.call(f"farline restore --checkpoint {name}")), lab.whole()
    text, lab.rolled_back = lab.call("audit final op-final"), True
    lab.expect("D45", '"adds_up":true' in text, text[:60])
    lab.expect("audit", "illegal" in lab.call(f"audit check {lab.dir}"), "as it happened, with the rollback, the history is illegal")
    restored = lines(lab.dir / "op-final.ops")
    (lab.dir / "op-final.ops").write_text("".join(json.dumps({**line, "t": end if "is" in line else start}) + "\n" for line in restored))
    return survives(lab, "D45")


# At random. NAME:SEED gives other draws.

LINES = ["suspecting a member", "proposing an epoch", "sealed", "a map has opened", "this node trails", "this node is active again"]


@scenario("random-two", 2, 6, tables=True)
@scenario("random-any", 5, 6, envelope=False, disorder="harsh", tables=True)
@scenario("random-any-long", 5, 20, envelope=False, standard=False, tables=True)
@scenario("random-without-tls", 5, 12, envelope=False, standard=False, tables=True, tls=False)
@scenario("random-small-log", 5, 12, envelope=False, log_mib=8, standard=False, tables=True)
@scenario("random-three-nodes", 3, 12, nodes=3, envelope=False, standard=False, tables=True)
@scenario("random-four-nodes", 4, 6, nodes=4, envelope=False, tables=True)
@scenario("random-seven-nodes", 7, 12, nodes=7, envelope=False, standard=False, tables=True)
@scenario("random-eight-nodes", 2, 6, nodes=8, standard=False, tables=True)
@scenario("random-twelve-nodes", 2, 6, nodes=12, standard=False, tables=True)
@scenario("random-sixteen-nodes", 2, 6, nodes=16, standard=False, tables=True)
@scenario("round-random-nine", 2, 6, nodes=9, goes_round=True, standard=False, tables=True)
@scenario("round-random-twelve", 2, 6, nodes=12, goes_round=True, standard=False, tables=True)
@scenario("round-random-sixteen", 2, 6, nodes=16, goes_round=True, standard=False, tables=True, local_clients=False)
@scenario("round-random-any", 5, 6, nodes=10, goes_round=True, envelope=False, standard=False, tables=True)
@scenario("random-with-etcd", 2, 12, etcds=5, standard=False, tables=True)
def at_random(lab, most_faulty, rounds):
    """Rounds of faults, many timed by a line in the logs. At most two nodes die in a round, and all is mended at its end.
    If more than two hosts may be faulty, only the wait after that is judged."""
    draws = random.Random(lab.seed)
    for _ in range(rounds):
        order, faulty, dead, off = lab.ranks(), [], [], []
        with ExitStack() as excuses:
            most_faulty > 2 and excuses.enter_context(lab.excused())
            host = draws.choice(order[:1] + order)
            for step in range(draws.randint(3, 8)):
                if host not in faulty and len(faulty) == most_faulty:
                    host = draws.choice(faulty)
                faulty += [host] * (host not in faulty)
                kinds = ["stop", "stop", "stutter", "isolate", "mute", "deaf", "link", "mend", "mend"] + ["etcd", "resets"] * (most_faulty > 2) + ["kill", "kill", "power"] * (len(dead) < 2 and step > 0)
                kind, wait, is_down = draws.choice(kinds), lab.watch(), lab.node[host] in lab.ended_by_us
                if kind in ("isolate", "mute", "deaf", "link"):
                    others = [draws.choice([other for other in order if other != host])] if kind == "link" else lab.rest([host])
                    excuses.enter_context(lab.excused(clients=on(host, *others[: kind == "link"])))
                    lab.cut(*([others, [host]] if kind == "deaf" else [[host], others]), kind == "isolate" or kind == "link" and draws.random() < 0.5)
                elif kind == "etcd":  # its answers are lost, or it stops, in the middle of a change of map
                    lab.stop(draws.choice(order)), faulty.extend(order), wait(draws.choice(LINES[:3]), 1.5)
                    lab.cut(["e"], draws.sample(order, 2), False) if draws.random() < 0.5 else lab.etcd["e"].send_signal(SIGSTOP)
                    sleep(draws.choice([0.3, 1, 1.7])), lab.etcd["e"].send_signal(SIGCONT)
                elif kind == "resets":
                    lab.drop(host, *HALF_FAULTS["resets"])
                elif kind == "mend":
                    lab.wake(*set(faulty)) if draws.random() < 0.6 else lab.heal()
                elif is_down:
                    (lab.power_on(host), off.remove(host)) if host in off else lab.start(host)
                elif kind == "stutter":
                    lab.stutter(host, draws.choice([30, 90, 300, 900]), draws.choice([2, 10, 50]))
                else:
                    dead += [host] * (kind != "stop")
                    off += [host] * (kind == "power")
                    {"stop": lab.stop, "kill": lab.kill, "power": lab.power_off}[kind](host)
                host = draws.choice(order)
                if draws.random() < 0.6:
                    host = draws.choice([wait(draws.choice(LINES), 1.5) or host] * 2 + [host])
                    sleep(draws.choice([0, 0, 0.002, 0.01, 0.05]))
                else:
                    sleep(draws.choice([0.1, 0.4, 1, 1.5, 2.5, 5.2]) * draws.uniform(0.8, 1.1))
            lab.wake(*order), lab.heal(), off and lab.power_on(*off)
            lab.start(*(host for host in order if lab.node[host] in lab.ended_by_us))
        lab.whole(active=False)


@scenario("storm", ballast=0, rate=15_000, envelope=False, tables=True)
@scenario("storm-harsh", ballast=0, rate=8000, envelope=False, tables=True, standard=False, disorder="harsh", log_mib=8)
def storm(lab):
    """Every node is paused and woken at random, many times a second. In each round, two die at some line of the logs, and start again."""
    draws = random.Random(lab.seed)
    for _ in range(12):
        with lab.excused():
            deaths, stopped = draws.sample(range(8, 30), 2), set()
            for step in range(34):
                host, wait = draws.choice(lab.members), lab.watch()
                if len(stopped) >= draws.choice([1, 2, 3]):
                    host = draws.choice(sorted(stopped))
                (lab.wake if host in stopped else lab.stop)(host)
                stopped ^= {host}
                seen = wait(draws.choice(LINES), draws.choice([0.02, 0.1, 0.3, 0.6]))
                if step in deaths:
                    host = draws.choice([seen or host, draws.choice(lab.members)])
                    lab.kill(host), stopped.discard(host), draws.random() < 0.5 and lab.start(host)
            lab.wake(*lab.members), lab.start(*(host for host in lab.members if lab.node[host] in lab.ended_by_us))
        lab.whole(active=False)


@scenario("held-faults", ballast=0, rate=8000, exports=False, hasty=False, standard=False)
@scenario("held-faults-with-etcd", etcds=5, ballast=0, rate=8000, exports=False, hasty=False, standard=False)
@scenario("held-faults-remote-clients", local_clients=False, ballast=0, rate=8000, exports=False, hasty=False, standard=False)
def held_faults(lab):
    """Pairs of faults of every kind, on two of five machines, each left in place for 7 s. Clients on the other machines must be served."""
    draws, rounds = random.Random(lab.seed), []
    for _ in range(12):
        order, began, first_note = lab.ranks(), now(), len(lab.notes)
        hosts = draws.sample(order, 2, counts=[3, 2, 2, 1, 1])
        with ExitStack() as undo:
            for turn, host in enumerate(hosts):
                kind = draws.choice(["kill", "kill", "stop", "stutter", "stutter", "delay", "link", "link", "links", "half", "loss", "etcd", "isolate"])
                others = draws.sample([other for other in order if other != host], 1 + (kind == "links"))
                if kind not in ("kill", "stop", "stutter", "etcd"):
                    undo.enter_context(lab.excused(clients=on(host, *others * kind.startswith("link"))))
                if kind == "kill" and lab.node[host] not in lab.ended_by_us:
                    lab.kill(host), undo.callback(lab.start, host)
                elif kind in ("kill", "stop"):
                    lab.stop(host), undo.callback(lab.wake, host)
                elif kind == "stutter":
                    lab.stutter(host, draws.choice([10, 30, 90, 300, 900]), draws.choice([5, 50, 300, 700])), undo.callback(lab.wake, host)
                elif kind == "delay":
                    lab.delay(host, draws.choice([5, 30, 80, 300, 900])), undo.callback(lab.delay, host, 0)
                elif kind == "half":
                    lab.drop(host, *draws.choice(list(HALF_FAULTS.values())))
                elif kind == "loss":
                    lab.drop(host, f"iif eth0 numgen random mod 100 < {draws.choice([2, 10, 30])}")
                elif kind.startswith("link"):
                    lab.cut(*draws.sample([[host], others], 2), draws.random() < 0.5)
                else:
                    lab.cut([host], ["e"] if kind == "etcd" else lab.rest([host]))
                sleep(7 if turn else draws.choice([0, 0.25, 0.6, 1.5]))
            lab.heal()
        rounds.append((f"ranks {' '.join(order)}: " + "; ".join(note.split(" ", 1)[1] for note in lab.notes[first_note:][:2]), began, now()))
        sleep(0.5), lab.whole(active=False)
    return lambda: [lab.note(f"= {wait} s with {what}") for what, start, end in rounds if (wait := longest(lab, start=start, end=end)) > 3]

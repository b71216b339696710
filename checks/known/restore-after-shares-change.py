"""Bug 132: a cluster with one smaller node refuses its own checkpoint, once its shards have been evened out for smaller tables."""
from lab import CannotRun, Lab, main, say, wait_for


def options(memory):
    return "--memory", memory, "--history", "1MiB", "--agent-threads", "1"


def story(control):
    with Lab(5, *options("100MiB")) as lab:

        def await_calm(after):
            is_calm = lambda map: map.epoch > after and map.is_calm and len(map.members) == 6
            wait_for("six members have their shards", lambda: is_calm(lab.map()))
            say(f"the small node has {sum(5 in holders for holders in lab.map().holders)} shards")

        lab.start(5, *options("20MiB"))
        await_calm(0)
        lab.must("table", "create", "graph", "--records", 1_000_000, "v:u64")
        lab.must("update", "graph", "7.v=1")
        lab.must("checkpoint")
        lab.must("table", "create", "result", "--records", 1000, "v:u64")
        lab.must("table", "drop", "graph")
        if not control:
            epoch = lab.map().epoch
            lab.kill(0)[0].wait()
            lab.start(0)
            await_calm(epoch)
        status, output = lab.run("restore", "--force")
        if status != 0 and "of memory on node" not in output:
            raise CannotRun(output)
        return status != 0, output


main(story)

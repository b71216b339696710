"""After a salvage and a restore, `discard` leaves the damaged copies of a run's tables.

With --control no node is lost.
"""

import json
import os
import re
import signal
import subprocess

from lab import FARLINE, Lab, main, wait_for


def story(is_control):
    with Lab(6, "--history", "8MiB", "--log", "16MiB") as lab:

        def tables():
            return [it["name"] for it in json.loads(lab.must("table", "list", "--json"))]

        words = "louvain --vertices 1000000 --edges 10000000 --workers 1 --run daily"
        run = subprocess.Popen([FARLINE, *words.split()], env=lab.environment, start_new_session=True)
        try:
            wait_for("the run has begun", lambda: any("/guard-" in it for it in tables()), 60)
        finally:
            os.killpg(run.pid, signal.SIGKILL)
            run.wait()
        if not is_control:
            found = lab.map()
            lost = next(it for it in found.holders if len(set(it) & set(found.witnesses)) < 2)
            lab.kill(*lost)
            status, output = lab.salvage(*lost)
            assert status == 0, output
        said = lab.run("checkpoint")[1]
        print(lab.must("restore", "--force", "--checkpoint", re.search(r"checkpoint (\d\S+)", said)[1]))
        before, (status, output) = tables(), lab.run("discard", "daily")
        assert before
        left = tables()
        return bool(left), f"`discard` ended with {status} and left {len(left)} tables: {output}"


main(story)

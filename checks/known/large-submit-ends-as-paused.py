"""One large submit_update_each on an idle client counts as a pause, and most of its rows end as Paused.

Nothing is stopped, as a thread of this script confirms. With --control the same rows go in 16 calls.
"""

import threading
import time

import c_sender
from lab import Lab, main


def watch(gaps):
    while True:
        began = time.monotonic()
        time.sleep(0.01)
        gaps.append(time.monotonic() - began)


def story(control):
    with Lab(5, "--memory", "256MiB") as lab:
        sender, gaps = c_sender.Sender(lab), []
        time.sleep(1)
        threading.Thread(target=watch, args=[gaps], daemon=True).start()
        paused = sender.send(16 if control else 1, True)[1][c_sender.PAUSED]
        longest = max(gaps)
    assert longest < 0.25, "the process did stand still"
    return (
        paused > 0,
        f"{paused} of {c_sender.UPDATES} rows ended as Paused; the longest gap was {longest:.2f} s",
    )


main(story)

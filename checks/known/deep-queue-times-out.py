"""With the 1,048,576 updates in flight that the limits allow, a client on hot records is many times slower.

They are sent in 16 calls that wait for each other, and then in 16 that do not. With --control they wait both
times.
"""

import c_sender
from lab import Lab, main


def story(control):
    with Lab(5, "--memory", "256MiB") as lab:
        sender = c_sender.Sender(lab)
        (first, _), (second, codes) = sender.send(16, True), sender.send(16, control)
    seen = f"it took {first:.1f} s and then {second:.1f} s; the updates ended with the codes {dict(codes)}"
    return codes[0] < c_sender.UPDATES or second > 3 * first, seen


main(story)

"""A Python call waits for a client that another thread is using.

Bug 138: Ctrl-C does not end `result()` until the other thread's call is over.
Bug 94, with --stop: one stop of 0.3 s ends an update as `Paused`, though its turn comes within 1.5 s.
"""
import os, signal, subprocess, sys, threading, time

from sandbox import conclude, farline as command


def shows():
    import farline

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client:
        table = client.create_table("t", [("v", "u8")], 1)
        update = farline.Update().set(0, table.field("v"), 1)

        def hold(seconds):
            is_held = threading.Event()
            holder = threading.Thread(target=client.export_to, args=(table, lambda *_: (is_held.set(), time.sleep(seconds))))
            holder.start()
            is_held.wait()
            return holder

        if "--stop" in sys.argv:
            holder = hold(1.5)
            with subprocess.Popen(f"sleep .25; kill -STOP {os.getpid()}; sleep .3; kill -CONT {os.getpid()}", shell=True):
                try:
                    return not client.update(update)
                except farline.PausedError:
                    return True
                finally:
                    holder.join()

        signal.signal(signal.SIGINT, signal.default_int_handler)
        pending, holder, began = client.submit_update_each(update), hold(4), time.monotonic()
        threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
        try:
            pending.result()
            time.sleep(1)
        except KeyboardInterrupt:
            print(f"it ended after {time.monotonic() - began:.1f} s")
        is_late = time.monotonic() - began > 2
        holder.join()
        return is_late


conclude(shows)

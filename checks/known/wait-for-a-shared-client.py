"""A Python call waits for a client that another thread is using.

Bug 138: Ctrl-C does not end `result()` until the other thread's call is over.
Bug 94, with --stop: one stop of 0.3 s ends an update as `Paused`, though its turn comes within 1.5 s.
Bug 139, with --short-stop: a transaction commits over 2 s after a short stop in its wait, which a pause has followed.
"""
import os, signal, subprocess, sys, threading, time

from sandbox import conclude, farline as command


def shows():
    import farline

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client:
        table = client.create_table("t", [("v", "u8")], 1000)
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

        if "--short-stop" in sys.argv:
            def body(transaction):
                while time.monotonic() < began + 2.65:
                    transaction.get(next(ids), table.field("v"))
                    time.sleep(0.004)
                transaction.set(0, table.field("v"), 1)

            holder, began, ids = hold(1), time.monotonic(), iter(range(1000))
            stop = lambda seconds: f"kill -STOP {os.getpid()}; sleep {seconds}; kill -CONT {os.getpid()}"
            with subprocess.Popen(f"sleep .5; {stop(.15)}; sleep .85; {stop(.4)}", shell=True):
                try:
                    client.transact(body)
                    return True
                except farline.PausedError:
                    return False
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

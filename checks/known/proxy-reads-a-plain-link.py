"""With the default settings, a proxy that lacks the secret reads a record's bytes as they pass.

Each of three nodes advertises a proxy of this script's own. The control sets FARLINE_TLS=on.
"""

import contextlib
import os
import select
import socket
import socketserver
import threading

from lab import CannotRun, Lab, free_port, main

STREAMS = []


class Proxy(socketserver.BaseRequestHandler):
    """Passes a connection on to the node, and keeps what goes each way."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.node) as node:
            seen = {self.request: bytearray(), node: bytearray()}
            STREAMS.extend(seen.values())
            while data := (source := select.select(list(seen), [], [])[0][0]).recv(65536):
                seen[source] += data
                (self.request if source is node else node).sendall(data)


class Server(socketserver.ThreadingTCPServer):
    daemon_threads, request_queue_size = True, 128


class Proxied(Lab):
    def start(self, number):
        server = Server(("127.0.0.1", 0), Proxy)
        self.ports[number] = free_port(), server.server_address[1], free_port()
        server.node = "127.0.0.1", self.ports[number][0]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        super().start(number, "--memory", "256MiB", "--advertise", self.address(number))

    def address(self, number):
        return f"127.0.0.1:{self.ports[number][1]}"


def story(control):
    lab, value = Proxied(3), os.urandom(8)
    lab.environment.pop("FARLINE_TLS", None)
    if control:
        lab.environment["FARLINE_TLS"] = "on"
    with lab:
        lab.must("table", "create", "t", "--records", 10, "x:bytes8")
        lab.must("update", "t", f"0.x={value.hex()}")
        if lab.get("t", 0) != [value.hex()] or not any(STREAMS):
            raise CannotRun("the record did not pass through the proxies")
        count = sum(stream.count(value) for stream in STREAMS)
        return count > 0, f"the proxies saw the record's bytes {count} times"


main(story)

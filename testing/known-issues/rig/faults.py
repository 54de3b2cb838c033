"""Servers and proxies that stand between a node and the rest."""

import socket
from contextlib import suppress

from rig import spawn


def serve(cluster, place, handle):
    """Calls `handle` with each connection to that port of the cluster's, until the test ends."""
    listener = cluster.enter_context(socket.create_server(("127.0.0.1", cluster.port + place)))
    cluster.callback(listener.shutdown, socket.SHUT_RDWR)

    def talk(link):
        with link:
            handle(link)

    def accept():
        while True:
            spawn(talk, listener.accept()[0])

    spawn(accept)


def relay(cluster, place, node, carry):
    """Passes connections on to a node. `carry(chunks, is_inward)` yields what gets through, for each direction."""

    def pump(source, target, is_inward):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            for chunk in carry(iter(lambda: source.recv(1 << 16), b""), is_inward):
                target.sendall(chunk)
        target.shutdown(socket.SHUT_WR)

    def handle(outer):
        with socket.create_connection(("127.0.0.1", cluster.port + node)) as inner:
            outward = spawn(pump, inner, outer, False)
            pump(outer, inner, True)
            outward.result()

    serve(cluster, place, handle)

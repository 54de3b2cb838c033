"""Servers that a test plays itself."""

import socket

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

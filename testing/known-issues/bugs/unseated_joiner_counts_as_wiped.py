"""A joiner is cut off before it hears of its seat. Two of the other four lose their folders. The five must serve."""

import shutil
import socket
import time
from contextlib import ExitStack, suppress

import pytest
from rig import expect, spawn, until


def pump(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)


class Relay(ExitStack):
    """Passes the calls to one port on to another, until it is closed."""

    def __init__(self, port, target):
        super().__init__()
        spawn(self.serve, self.keep(socket.create_server(("127.0.0.1", port))), target)

    def keep(self, link):
        def end():
            with link, suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)

        self.callback(end)
        return link

    def serve(self, listener, target):
        while True:
            caller = self.keep(listener.accept()[0])
            try:
                callee = self.keep(socket.create_connection(("127.0.0.1", target)))
            except OSError:
                caller.close()
                continue
            spawn(pump, caller, callee)
            spawn(pump, callee, caller)


@pytest.mark.race
def test(cluster):
    cluster.found(4, heap="200m")
    joiner, ports = cluster.address(5), (cluster.port + 5, cluster.port + 4)
    cluster.own_options[4] = ("--advertise", joiner)
    cluster.pause(2, 3)
    with Relay(*ports):
        cluster.start(4)
        assert until(lambda: "INFO roster" in cluster.log(4), 120)
    time.sleep(1)
    cluster.resume(2, 3)
    until(lambda: f"{joiner} is down" in cluster.log(3), 40)
    cluster.kill(0, 1)
    for node in (0, 1):
        shutil.rmtree(cluster.data(node))
    with Relay(*ports):
        cluster.start(0, 1)
        answer = cluster.insist("CREATE TABLE t (i INT)", node=3, seconds=60)
        expect(not answer.error, f"with all five running, a statement gets {answer}")

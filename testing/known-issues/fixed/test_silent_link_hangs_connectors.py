"""When a connection to PostgreSQL falls silent and new ones work, a subscription or sink must connect again."""

import socket

from rig import spawn, until
from scenes.pair import Pair


class Proxy:
    """Like a balancer or a firewall, it can forget the connections that it has, and still take new ones."""

    def __init__(self, cluster, target):
        self.port, self.target, self.links = cluster.port + 20, target, []
        self.listener = cluster.enter_context(socket.create_server(("127.0.0.1", self.port)))
        cluster.callback(self.listener.shutdown, socket.SHUT_RDWR)
        spawn(self.serve)

    def serve(self):
        while True:
            link = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.target))
            self.links.append(link)
            spawn(self.carry, link, *link)
            spawn(self.carry, link, *reversed(link))

    def carry(self, link, source, destination):
        while data := source.recv(1 << 16):
            if link in self.links:
                destination.sendall(data)
        if link in self.links:
            destination.shutdown(socket.SHUT_WR)

    def forget(self, tells_client):
        self.forgotten, self.links = self.links, []
        for client, server in self.forgotten:
            for end in (client, server) if tells_client else (server,):
                spawn(end.shutdown, socket.SHUT_RDWR).exception()


def check(cluster, tells_client):
    pair = Pair(cluster)
    proxy = Proxy(cluster, pair.port)
    pair.postgres.must("CREATE TABLE payments (id int PRIMARY KEY)")
    pair.subscribe("TABLE payments", port=proxy.port)
    cluster.must("CREATE TABLE alerts (id INT PRIMARY KEY)")
    pair.start_sink("alerts", port=proxy.port)
    assert until(lambda: pair.postgres.must("SELECT 1 FROM pg_stat_replication WHERE state = 'streaming'"), 30)
    proxy.forget(tells_client)
    pair.postgres.must("INSERT INTO payments VALUES (1)")
    cluster.must("INSERT INTO alerts VALUES (1)")
    return pair


def test(cluster):
    check(cluster, tells_client=False).expect_equal("s", "SELECT * FROM payments", seconds=130)


def test_sink(cluster):
    check(cluster, tells_client=False).expect_equal("k", "SELECT * FROM alerts", "SELECT * FROM copy", seconds=130)


def test_control(cluster):
    pair = check(cluster, tells_client=True)
    pair.expect_equal("s", "SELECT * FROM payments")
    pair.expect_equal("k", "SELECT * FROM alerts", "SELECT * FROM copy")

"""The founders of a grown cluster start with empty folders, out of its reach. They must not make a second cluster."""

import shutil

from rig import expect


def test(cluster):
    cluster.found(3, "--shards-per-node", "1", heap="160m")
    cluster.start(3, 4, 5, 6)
    cluster.await_whole()
    for node in (0, 1, 2):
        cluster.kill(node)
        shutil.rmtree(cluster.data(node))
        cluster.await_whole()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", node=6)
    cluster.pause(3, 4, 5, 6)
    cluster.start(0, 1, 2)
    answer = cluster.insist("SELECT * FROM t", seconds=60)
    expect(answer.error != "42P01", "a founder serves a new cluster, which lacks the table")
    assert answer.is_of_a_fault

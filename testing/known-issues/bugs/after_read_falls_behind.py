"""A large table has had no subscriber. One that begins after a read of 2 s ago must get every later version."""

import itertools
import time

import pytest
from rig import expect, spawn
from rig.sql import LOST

READ = "SELECT _version FROM t WHERE id = 1"


@pytest.mark.race
def test(cluster):
    def write(session):
        for key in itertools.count(-1, -1):
            if session.ask(f"INSERT INTO t VALUES ({key}, 1)").error == LOST:
                return
            time.sleep(0.02)

    cluster.found(3, "--shards-per-node", "1", heap="600m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, x INT)")
    cluster.load("t", "i, 0", 500_000, 100_000)
    spawn(write, cluster.session(1))
    time.sleep(3)
    [(version,)] = cluster.must(READ)
    time.sleep(2)
    goal, subscriber = cluster.must(READ)[0][0] + 20, cluster.session()
    answer = subscriber.ask(f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE t AFTER {version}; FETCH 1000 FROM c")
    while not answer.error and answer.rows[-1][0] < goal:
        answer = subscriber.ask("FETCH 1000 FROM c")
    expect(answer.error != "72000", f"the subscription ended with {answer}")
    assert not answer.error

"""A write that format 4 has saved must count once, also if it is repeated after two upgrades."""

import signal

from rig import expect
from rig.releases import released_launcher

DEBIT = "SET write_id = 'till:1'; UPDATE accounts SET balance = balance - 10"


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found()
    cluster.must("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO accounts VALUES (1, 100)")
    cluster.must("CREATE USER feed PASSWORD 'long and random'", "GRANT ALL ON accounts TO feed")
    cluster.must(DEBIT, user="feed")
    for launcher in (released_launcher("89464723"), current):
        cluster.kill(0, 1, 2, how=signal.SIGTERM)
        cluster.launcher = launcher
        cluster.start(0, 1, 2)
        cluster.await_whole()
    cluster.insist(DEBIT, user="feed")
    rows = cluster.must("SELECT balance FROM accounts")
    expect(rows == [(90,)], f"the balance is {rows}")

"""The retry of a user's write that format 4 has saved counts again, once format 5 has forgotten its name."""

import signal

from rig import until
from rig.releases import released_launcher

DEBIT = "SET write_id = 'till:1'; UPDATE accounts SET balance = balance - 10 WHERE id = 1"
NOTHING = "SET write_id = 'till:0'; UPDATE accounts SET balance = balance WHERE id = 1"


def restart(cluster, launcher, *options):
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher, cluster.options = launcher, options
    cluster.start(0, 1, 2)
    cluster.await_whole()


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found()
    cluster.must("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO accounts VALUES (1, 100)")
    cluster.must("CREATE USER feed PASSWORD 'long and random'", "GRANT ALL ON accounts TO feed")
    cluster.must(DEBIT, user="feed")
    restart(cluster, released_launcher("89464723"), "--remember-writes", "1m")
    assert until(lambda: cluster.ask(NOTHING).error == "72000", 300)
    restart(cluster, current)
    cluster.insist(DEBIT, user="feed")
    assert cluster.must("SELECT balance FROM accounts") == [(80,)]

"""The repeat of a write that format 4 has saved must get its first answer."""

import signal

from rig import expect
from rig.releases import released_launcher

DEBIT = "SET write_id = 'till:1'; UPDATE accounts SET balance = balance - 10"


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found()
    cluster.must("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO accounts VALUES (1, 100)")
    cluster.must(DEBIT)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    answer = cluster.insist(DEBIT)
    assert cluster.must("SELECT balance FROM accounts") == [(90,)]
    expect(not answer.error, f"the repeat gets {answer}")

"""After an upgrade from 89464723, the repeat of a named transaction must get its first answers."""

import signal

from rig import expect
from rig.releases import released_launcher

PLAIN = ("plain:1", "UPDATE accounts SET balance = balance - 5; INSERT INTO notes VALUES (1), (2), (3)")
RETURNING = ("returning:1", "UPDATE accounts SET balance = balance - 5 WHERE id = 1 RETURNING balance")


def attempt(cluster, name, text):
    session = cluster.session()
    rows = session.must(f"SET write_id = '{name}'", "BEGIN", text)
    return session.ask("COMMIT").error or rows


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("89464723")
    cluster.found()
    cluster.must("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)", "CREATE TABLE notes (n INT)")
    cluster.must("INSERT INTO accounts VALUES (1, 100), (2, 100)")
    plain, first = attempt(cluster, *PLAIN), attempt(cluster, *RETURNING)
    assert first == [(90,)]
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    assert attempt(cluster, *PLAIN) == plain
    again = attempt(cluster, *RETURNING)
    assert again in (first, "40003")
    assert cluster.must("SELECT balance FROM accounts ORDER BY id") == [(90,), (95,)]
    expect(again == first, f"it gives {again}")

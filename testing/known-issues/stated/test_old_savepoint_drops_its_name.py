"""`89464723` saved a transaction that went on from an error without its name, so its repeat counts again."""

import signal

from rig.releases import released_launcher


def pay(session):
    session.must("SET write_id = 'till:1'")
    session.must("BEGIN")
    session.must("SAVEPOINT s")
    assert session.ask("SELECT 1 / (id - id) FROM accounts").error
    for text in "ROLLBACK TO s", "INSERT INTO payments VALUES (10)", "COMMIT":
        answer = session.ask(text)
    return answer


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("89464723")
    cluster.found()
    cluster.must("CREATE TABLE accounts (id INT PRIMARY KEY)", "INSERT INTO accounts VALUES (1)")
    cluster.must("CREATE TABLE payments (amount INT)")
    assert not pay(cluster.session()).error
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = current
    cluster.start(0, 1, 2)
    cluster.await_whole()
    assert cluster.insist("SELECT count(*) FROM payments").rows == [(1,)]
    pay(cluster.session())
    assert cluster.must("SELECT count(*) FROM payments") == [(2,)]

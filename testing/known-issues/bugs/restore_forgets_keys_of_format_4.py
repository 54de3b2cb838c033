"""Keys from before an upgrade from format 4 must still be refused after a backup and a restore (BK2, G3, G4, U1)."""

import signal

import rig
from rig.cluster import Cluster
from rig.releases import released_launcher

REPEATS = [
    ("ann", ["SET write_id = 'till:1'", "UPDATE t SET n = n + 1 WHERE id = 1"]),
    ("admin", ["BEGIN", "SET write_id = 'job:1'", "UPDATE t SET n = n + 1 WHERE id = 2", "COMMIT"]),
]


def send(cluster, user, texts):
    session = cluster.session(user=user)
    return [answer for answer in map(session.ask, texts) if answer.error]


def run(cluster, restores):
    today, cluster.launcher = cluster.launcher, released_launcher("5bce8da")
    cluster.found(3)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
    cluster.must("CREATE USER ann PASSWORD 'a-long-test-password'", "GRANT ALL ON t TO ann")
    for user, texts in REPEATS:
        assert not send(cluster, user, texts)
    assert not send(cluster, "admin", ["SET write_id = 'reused:1'", "UPDATE t SET n = n + 1 WHERE id = 3"])
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = today
    cluster.start(0, 1, 2)
    cluster.await_whole()

    if restores:
        place, folder = cluster.folder / "backup", cluster.folder / "second"
        assert cluster.command("backup", "--connect", cluster.address(0), "--to", place).returncode == 0
        cluster.kill(0, 1, 2)
        folder.mkdir()
        cluster = cluster.enter_context(Cluster(today, folder, cluster.port + 20))
        cluster.found(3)
        assert cluster.command("restore", "--connect", cluster.address(0), "--from", place).returncode == 0

    for user, texts in REPEATS:
        send(cluster, user, texts)
    refusals = send(cluster, "admin", ["SET write_id = 'reused:1'", "UPDATE t SET n = n + 100 WHERE id = 3"])
    rows, right = cluster.must("SELECT * FROM t ORDER BY 1"), [(1, 1), (2, 1), (3, 1 if refusals else 101)]
    rig.expect(rows == right, f"the table has {rows}, and not {right}")


def test(cluster):
    run(cluster, restores=True)


def test_control(cluster):
    run(cluster, restores=False)

"""The remembered answers of named writes fill a disk. Once their table is dropped, writes must resume."""

from rig import expect, until
from rig.disks import SmallDisk

BODY = " || ".join(f"md5(i || '{part}')" for part in range(64))


def test(cluster):
    SmallDisk(cluster, 2, megabytes=120)
    cluster.found(3, heap="512m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT)", "CREATE TABLE probe (id INT)")
    cluster.must(f"INSERT INTO t SELECT i, 0, {BODY} FROM generate_series(1, 500) i")
    session, refusals = cluster.session(), 0
    for sequence in range(1, 1000):
        if session.ask(f"SET write_id = 'till:{sequence}'; UPDATE t SET n = n + 1 RETURNING *").error == "53100":
            refusals += 1
            # Merges give some room back at first.
            if not until(lambda: not cluster.ask("INSERT INTO probe VALUES (1)").error, 20):
                break
    assert refusals
    cluster.must("DROP TABLE t")
    expect(until(lambda: not cluster.ask("INSERT INTO probe VALUES (1)").error, 60), "writes are still refused")

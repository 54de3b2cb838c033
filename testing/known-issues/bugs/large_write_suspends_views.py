"""A large write fits on a disk, and what its views make of it does not. They must still be readable."""

from rig import expect
from rig.disks import SmallDisk

ROWS = 80_000
BODY = " || ".join(f"md5(i || '{part}')" for part in range(12))


def test(cluster):
    SmallDisk(cluster, 2, megabytes=200)
    cluster.found(3, "--disk-reserve-mb", "64", heap="512m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    for view in range(8):
        cluster.must(f"CREATE MATERIALIZED VIEW v{view} AS SELECT id, body || '{view}' AS body FROM t")
    answer = cluster.ask(f"INSERT INTO t SELECT i, {BODY} FROM generate_series(1, {ROWS}) i", seconds=600)
    assert cluster.must("SELECT count(*) FROM t") == [(0 if answer.error else ROWS,)]
    counts = [cluster.ask(f"SELECT count(*) FROM v{view}", seconds=20) for view in range(8)]
    expect(not any(count.error for count in counts), f"its views give {[count.error for count in counts]}")

"""The remembered answers of named transactions take a disk. A DROP of their table must give it back."""

import contextlib

from rig import expect, until
from rig.disks import SmallDisk

BODY = " || ".join(f"md5(i || '{part}')" for part in range(64))


def megabytes_in(folder):
    total = 0
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total >> 20


def test(cluster):
    SmallDisk(cluster, 2, megabytes=120)
    cluster.found(3, "--disk-reserve-mb", "48", heap="512m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT)")
    cluster.must(f"INSERT INTO t SELECT i, 0, {BODY} FROM generate_series(1, 500) i")
    session, saved = cluster.session(), 0
    for sequence in range(1, 200):
        answer = session.ask(f"BEGIN; SET write_id = 'till:{sequence}'; UPDATE t SET n = n + 1 RETURNING *; COMMIT")
        if answer.error:
            assert answer.error == "53100"
            break
        saved += 1
    cluster.must("DROP TABLE t")
    # Each answer takes a megabyte.
    expect(until(lambda: megabytes_in(cluster.data(2)) < saved // 2, 40), f"{saved} answers stay on the disk")

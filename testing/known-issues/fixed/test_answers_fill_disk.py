"""The remembered answers of named transactions take a disk. A DROP of their table must give it back."""

import shutil

from rig import expect, until
from rig.disks import SmallDisk

BODY = " || ".join(f"md5(i || '{part}')" for part in range(64))


def test(cluster):
    disk = SmallDisk(cluster, 2, megabytes=120)
    cluster.found(3, "--disk-reserve-mb", "48", heap="512m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT)")
    cluster.must(f"INSERT INTO t SELECT i, 0, {BODY} FROM generate_series(1, 500) i")
    saved = 0
    for sequence in range(1, 200):
        answer = cluster.ask(f"BEGIN; SET write_id = 'till:{sequence}'; UPDATE t SET n = n + 1 RETURNING *; COMMIT")
        if answer.error == "53100":
            break
        saved += not answer.error
    assert answer.error == "53100"
    cluster.must("DROP TABLE t")
    # Each answer takes a megabyte.
    expect(
        until(lambda: shutil.disk_usage(disk.folder).used >> 20 < saved // 2, 40), f"{saved} answers stay on the disk"
    )

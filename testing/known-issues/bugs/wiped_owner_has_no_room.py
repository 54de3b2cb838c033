"""All three nodes restart, one with an empty folder and no room for its copies. The other two must serve reads."""

import os
import shutil
import time

from rig import expect, until
from rig.disks import SmallDisk


def test(cluster):
    disk = SmallDisk(cluster, 2, 500)
    cluster.found(3, "--checkpoint-millis", "200", heap="384m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, p TEXT)", "CREATE TABLE other (id INT)")
    cluster.load("t", "i, " + " || ".join(f"md5((i * 32 + {k})::text)" for k in range(32)), 40_000, 2_000)
    for _ in range(60):
        cluster.must("INSERT INTO other VALUES (1)")
        time.sleep(0.15)
    cluster.kill(0, 1, 2)
    for entry in disk.folder.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    with open(disk.folder / "other-program", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 465 << 20)
    cluster.start(0, 1, 2)
    rows = until(lambda: cluster.ask("SELECT count(*) FROM t", seconds=5).rows, 50)
    expect(rows, "no read is answered in 50 s")
    assert rows == [(40_000,)]

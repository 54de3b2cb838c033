"""All nodes restart just after a DROP at the reserve. The dropped table's kept changes must still go."""

import time

from rig import expect, until
from rig.disks import SmallDisk


def test(cluster):
    disk = SmallDisk(cluster, 2, megabytes=200)
    cluster.found()
    cluster.must("CREATE TABLE other (id INT)", "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
    for table in ("other", "t"):
        cluster.session().must(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE {table}", "FETCH 1 FROM c")
    cluster.must("INSERT INTO t SELECT i, '' FROM generate_series(1, 100) i")
    for _ in range(60):
        assert not cluster.insist("UPDATE t SET note = repeat(md5(note || id), 150)").error
    # At the reserve merges leave no garbage, so only the kept changes can then give room back.
    for _ in range(3):
        disk.take_all_but(megabytes=20)
        time.sleep(20)
    assert cluster.ask("INSERT INTO other VALUES (1)").error == "53100"
    cluster.must("DROP TABLE t")
    time.sleep(5)
    cluster.kill(0, 1, 2)
    cluster.start(0, 1, 2)
    assert until(lambda: not cluster.ask("SELECT * FROM other").error, 120)
    is_freed = until(lambda: disk.free_megabytes() > 28, 120)
    expect(is_freed, f"only {disk.free_megabytes()} MB are free, and 20 were before")

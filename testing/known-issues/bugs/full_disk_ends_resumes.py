"""A row is deleted while a disk is at its reserve. A subscriber must still resume from before that."""

import time

from rig import expect, until
from rig.disks import SmallDisk


def test(cluster):
    disk = SmallDisk(cluster, 2, megabytes=128)
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE probe (id INT)")
    [(version, *_)] = cluster.session().must("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t", "FETCH 1 FROM c")
    cluster.load("t", "i, repeat(md5(i::text), 4)", 100_000, step=2_000)
    time.sleep(10)
    disk.take_all_but(megabytes=20)
    assert until(lambda: cluster.ask("INSERT INTO probe VALUES (1)").error == "53100", 60)
    cluster.must("DELETE FROM t WHERE id = 1")
    time.sleep(30)
    answer = cluster.ask(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t AFTER {version}; FETCH 1 FROM c")
    expect(answer.error != "72000", f"it gives {answer}")
    assert not answer.error

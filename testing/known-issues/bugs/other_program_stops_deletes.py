"""Another program takes nearly all of one node's disk. Inserts are refused, and a DELETE must go on."""

import pytest
from rig import expect, until
from rig.disks import SmallDisk


# A merge that ends meanwhile may give the room back.
@pytest.mark.race
def test(cluster):
    disk = SmallDisk(cluster, 2, megabytes=128)
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE probe (id INT)")
    cluster.load("t", "i, md5(i::text)", 100_000, step=2_000)
    disk.take_all_but(megabytes=7)
    assert until(lambda: cluster.ask("INSERT INTO probe VALUES (1)").error == "53100", 60)
    answer = cluster.insist("DELETE FROM t WHERE id < 1000", seconds=120)
    expect(answer.error != "53100", f"it gives {answer}")
    assert not answer.error

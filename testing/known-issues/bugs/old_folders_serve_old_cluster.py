"""Three nodes grow to seven. The three get their old volumes back while the rest are down, and must not answer."""

from rig import expect
from rig.disks import back_up, roll_back_volumes

FOUNDERS = (0, 1, 2)


def test(cluster):
    cluster.found(heap="200m")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.kill(*FOUNDERS)
    back_up(cluster, *FOUNDERS)
    cluster.start(*range(7))
    cluster.await_whole()
    cluster.must("INSERT INTO t VALUES (2)")
    cluster.kill(*range(7))
    roll_back_volumes(cluster, *FOUNDERS)
    cluster.start(*FOUNDERS)
    answer = cluster.insist("SELECT count(*) FROM t", seconds=60)
    expect(answer.error or answer.rows == [(2,)], f"of two saved rows, a read counts {answer}")

"""All nodes restart just after a DROP at the reserve. The dropped table's kept changes must still give their room back."""

import time

from rig import expect, until
from rig.disks import SmallDisk


def test(cluster):
    SmallDisk(cluster, 2, megabytes=128)
    cluster.found()
    cluster.must("CREATE TABLE other (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
    for table in ("other", "t"):
        cluster.session().must(f"DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE {table}", "FETCH 1 FROM c")
    cluster.must("INSERT INTO t SELECT i, '' FROM generate_series(1, 200) i")

    def is_full_for_good():
        update = "UPDATE t SET note = repeat(md5(note || id), 150)"
        return not until(lambda: cluster.ask(update).error != "53100", 20)

    assert until(is_full_for_good, 300, pause=0)
    cluster.must("DROP TABLE t")
    cluster.kill(0, 1, 2)
    cluster.start(0, 1, 2)
    assert until(lambda: not cluster.ask("SELECT * FROM other").error, 120)
    time.sleep(40)
    answer = cluster.insist("INSERT INTO other VALUES (1)", seconds=20)
    expect(answer.error != "53100", f"it gives {answer}")
    assert not answer.error

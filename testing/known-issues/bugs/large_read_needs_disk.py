"""A disk is past its reserve. A table that is too large for memory must still be readable whole."""

from rig import expect, until

ROWS = 60_000


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)", "CREATE TABLE probe (id INT)")
    cluster.load("t", "i, repeat(md5(i::text), 32)", ROWS, step=2_000)
    cluster.kill(0)
    cluster.own_options[0] = ["--disk-reserve-mb", "1000000000"]
    cluster.start(0)
    assert until(lambda: cluster.ask("INSERT INTO probe VALUES (1)").error == "53100", 120)
    assert cluster.must("SELECT count(*) FROM t") == [(ROWS,)]
    answer = cluster.ask("TABLE t")
    expect(answer.error != "53100", f"it gives {answer.error}")
    assert len(answer.rows) == ROWS

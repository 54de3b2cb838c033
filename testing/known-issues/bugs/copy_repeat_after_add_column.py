"""The repeat of a saved COPY must not be told that nothing is saved, also once its table has another column."""

import io

from rig import expect


def copy(cluster):
    session = cluster.session()
    session.must("SET write_id = 'loader:1'")
    return session.copy("COPY t FROM STDIN", io.StringIO("1\t1\n2\t2\n"))


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (k INT, n INT)")
    assert not copy(cluster).error
    cluster.must("ALTER TABLE t ADD COLUMN z INT")
    repeat = copy(cluster)
    expect(repeat.error != "22P04", f"the repeat gives {repeat}")
    assert not repeat.error or repeat.error == "40003"

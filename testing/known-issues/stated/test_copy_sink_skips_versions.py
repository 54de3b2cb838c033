"""A sink that is behind when its table gains a column goes on with a snapshot, unless it has snapshot = 'false'."""

import pytest
from rig import until


@pytest.mark.parametrize("snapshot", [True, False])
def test(kafka, snapshot):
    cluster = kafka.cluster
    cluster.found()
    kafka.create("copied")
    options = f"brokers = '{kafka.address}', topic = 'copied', snapshot = '{str(snapshot).lower()}'"
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", f"CREATE SINK copied FROM t WITH ({options})")
    cluster.must("INSERT INTO t VALUES (1)")
    assert until(lambda: kafka.ids_in("copied") == [1], 60)
    cluster.must(
        "ALTER SINK copied SET (paused = 'true')", "ALTER TABLE t ADD n INT", "INSERT INTO t VALUES (2)", "TABLE t"
    )
    cluster.must("DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (3)", "ALTER SINK copied SET (paused = 'false')")
    assert until(lambda: kafka.ids_in("copied") == [1, 3], 60)
    has_brief_row = any(record.key() == b'{"id":2}' and record.value() for record in kafka.read("copied"))
    assert has_brief_row != snapshot

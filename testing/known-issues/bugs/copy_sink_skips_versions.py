"""A sink that is behind when its table gains a column must still write each version, or stall."""

from rig import expect, until


def run(kafka, *migration):
    cluster = kafka.cluster
    cluster.found()
    kafka.create("copied")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    kafka.sink("t", "copied")
    assert until(lambda: kafka.ids_in("copied") == [1], 60)
    cluster.must("ALTER SINK copied SET (paused = 'true')", *migration, "INSERT INTO t VALUES (2)", "TABLE t")
    cluster.must("DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (3)", "ALTER SINK copied SET (paused = 'false')")
    has_gone_on = until(lambda: kafka.ids_in("copied") == [1, 3], 60)
    keys = [record.key() for record in kafka.read("copied")]
    expect(b'{"id":2}' in keys or not has_gone_on, f"the topic has only {keys}")


def test(kafka):
    run(kafka, "ALTER TABLE t ADD n INT")


def test_control(kafka):
    run(kafka)

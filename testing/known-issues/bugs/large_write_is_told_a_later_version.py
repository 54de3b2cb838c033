"""A write's version must be the first that holds it, and so the one in which a subscriber gets it."""

import pytest
from rig import expect


def check(cluster, rows):
    cluster.found(3)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM t")
    subscriber, writer = cluster.session(), cluster.session()
    subscriber.must("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE total; FETCH 1 FROM c")
    for write in range(3):
        writer.must(f"INSERT INTO t SELECT generate_series({write * rows + 1}, {(write + 1) * rows})")
        [(told,)] = writer.must("SHOW last_version")
        while (change := subscriber.must("FETCH 1 FROM c")[0])[2] == "progress":
            pass
        assert change[3] == (write + 1) * rows and change[0] <= int(told), (change, told)
        expect(change[0] == int(told), f"it is told version {told}, and shows in {change[0]}")


@pytest.mark.race
def test(cluster):
    check(cluster, 40_000)


def test_control(cluster):
    check(cluster, 1_000)

"""A key whose records are in two partitions must end with its last value, or stall the source."""

import pytest
from rig import expect, until


@pytest.mark.race
def test(cluster, kafka):
    cluster.found()
    kafka.create("t", 2)

    def fill(partition, first, count):
        kafka.send_all("t", {str(key): {"n": 0} for key in range(first, first + count)}, partition)

    # The old value is so deep in its partition that it is read last.
    fill(1, 100_000, 100_000)
    kafka.send("t", 1, {"n": 1}, 1)
    fill(1, 200_000, 2_000)
    fill(0, 10_000, 2_000)
    kafka.send("t", 1, {"n": 2}, 0)
    fill(0, 20_000, 2_000)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    kafka.source("t", "t", "upsert")
    read = "SELECT sum(next_offset) = 106002 FROM dunlin.sources"
    assert until(lambda: kafka.is_flagged("t") or cluster.must(read) == [(True,)], 60)
    value = cluster.must("SELECT n FROM t WHERE id = 1")
    expect(value == [(2,)] or kafka.is_flagged("t"), f"the row has {value}, and its last record 2")

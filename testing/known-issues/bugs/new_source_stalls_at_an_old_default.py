"""A correction that leaves a column out must pass if the row has a default that the column once had."""

from contextlib import nullcontext

from rig import expect
from scenes.feed import await_offset, status
from scenes.shop import before_an_upgrade


def correct(cluster, kafka, start, default):
    with start:
        cluster.must(
            f"CREATE TABLE t (id INT PRIMARY KEY, n INT, due DATE DEFAULT {default})",
            "INSERT INTO t VALUES (1, 1)",
            "ALTER TABLE t ALTER due SET DEFAULT '2001-01-01'",
        )
    kafka.create("t")
    kafka.source("t", "t", "json")
    kafka.send("t", 1, {"id": 1, "n": 2})
    await_offset(cluster, "t_in", 1)
    state, _, error = status(cluster, "t_in")
    expect(state != "stalled" or "due" not in error, f"the source is stalled: {error}")
    assert cluster.must("SELECT n FROM t") == [(2,)]


def test_from_before_format_8(cluster, kafka):
    correct(cluster, kafka, before_an_upgrade(cluster), "'2000-01-01'")


def test_computed(cluster, kafka):
    cluster.found()
    correct(cluster, kafka, nullcontext(), "current_date")


def test_control(cluster, kafka):
    cluster.found()
    correct(cluster, kafka, nullcontext(), "'2000-01-01'")

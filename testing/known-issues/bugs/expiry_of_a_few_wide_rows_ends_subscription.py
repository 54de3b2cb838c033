"""A few very wide rows expire from a view, among many narrow ones. Its subscriber goes on (R2)."""

import pytest
from rig import expect, spawn, until
from scenes.counting import Counting

WIDE_ROWS = 150


def run(cluster, narrow_rows):
    cluster.found(3, "--shards-per-node", "1")
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, at TIMESTAMPTZ, memo TEXT) WITH (event_time = 'at', retention = '50 days')",
        "CREATE MATERIALIZED VIEW memos AS SELECT at::date, id, max(memo) FROM pay GROUP BY 1, 2",
    )
    old = "date_trunc('day', now()) - interval '40 days'"
    cluster.load("pay", "i, now(), ''", narrow_rows, 10_000)
    cluster.load("pay", f"-1 - i, {old}, repeat(md5(i::text), 31250)", WIDE_ROWS, 1)
    seen = Counting()
    text = "COPY (SUBSCRIBE memos WITHOUT SNAPSHOT) TO STDOUT"
    ended = spawn(cluster.session().link.cursor().copy_expert, text, seen)
    assert until(lambda: seen.versions, 20), ended

    cluster.must("ALTER TABLE pay SET (retention = '30 days')")
    assert until(lambda: ended.done() or seen.changes == WIDE_ROWS, 90)
    expect(not ended.done(), f"the subscription ended with {ended.done() and ended.exception()}")


@pytest.mark.race
def test(cluster):
    run(cluster, 100_000)


def test_control(cluster):
    run(cluster, 0)

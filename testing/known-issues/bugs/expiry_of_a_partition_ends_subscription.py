"""A large day expires from a view that ends in a window function. Its subscriber goes on (R2)."""

from rig import expect, spawn, until
from scenes.counting import Counting


def run(cluster, rows):
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, at TIMESTAMPTZ, card TEXT) WITH (event_time = 'at', retention = '50 days')",
        "CREATE MATERIALIZED VIEW places AS SELECT at::date, id, card, sum(count(*)) OVER (PARTITION BY at::date, id / 10) "
        "FROM pay GROUP BY 1, 2, 3",
    )
    at = "date_trunc('day', now()) - interval '40 days' + i * interval '0.1 s'"
    cluster.load("pay", f"i, {at}, repeat(md5(i::text), 28)", rows, 2_000)
    seen = Counting()
    text = "COPY (SUBSCRIBE places WITHOUT SNAPSHOT) TO STDOUT"
    ended = spawn(cluster.session().link.cursor().copy_expert, text, seen)
    assert until(lambda: seen.versions, 20), ended

    cluster.must("ALTER TABLE pay SET (retention = '30 days')")
    assert until(lambda: ended.done() or seen.changes == rows, 90)
    expect(not ended.done(), f"the subscription ended with {ended.done() and ended.exception()}")


def test(cluster):
    run(cluster, 150_000)


def test_control(cluster):
    run(cluster, 2_000)

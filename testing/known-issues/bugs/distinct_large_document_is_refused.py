"""A document that a column may hold can be listed by an aggregate with DISTINCT (SQ1, LM1)."""

import json

from rig import expect


def run(cluster, count):
    cluster.found()
    cluster.must("CREATE TABLE docs (doc JSONB)", f"INSERT INTO docs VALUES ('{json.dumps(list(range(count)))}')")
    answer = cluster.ask("SELECT cardinality(array_agg(DISTINCT doc)) FROM docs")
    expect(answer.rows == [(1,)], f"it gave {answer}")


def test(cluster):
    run(cluster, 100_000)


def test_control(cluster):
    run(cluster, 100)

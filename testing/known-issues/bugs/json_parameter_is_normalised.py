"""A parameter of type json that goes into a TEXT column must keep its text, as in PostgreSQL."""

import psycopg
import pytest
from rig import expect

TEXT = '{"b":1,"a":2}'


@pytest.mark.quick
def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    with psycopg.connect(host="127.0.0.1", port=cluster.port, user="admin", autocommit=True) as link:
        link.execute("INSERT INTO t VALUES (1, %s)", [psycopg.types.json.Json(TEXT, dumps=str)])
    [(stored,)] = cluster.must("SELECT body FROM t")
    expect(stored == TEXT, f"{TEXT} is stored as {stored}")

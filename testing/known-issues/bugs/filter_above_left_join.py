"""A view that filters the left side of a left join with no equality must give its rows, as its one-off query does."""

import pytest
from rig import expect

QUERY = """SELECT count(*) FROM a LEFT JOIN (SELECT id FROM b ORDER BY 1 LIMIT 1000) s ON a.id < s.id + 1
           WHERE a.id < 2"""


@pytest.mark.race
def test(cluster):
    cluster.found(heap="512m")
    cluster.must(
        "CREATE TABLE a (id INT PRIMARY KEY)",
        "CREATE TABLE b (id INT PRIMARY KEY)",
        f"CREATE MATERIALIZED VIEW v AS {QUERY}",
        "INSERT INTO a SELECT generate_series(1, 100000)",
        "SELECT * FROM v",
        "INSERT INTO b SELECT generate_series(1, 10000)",
    )
    assert cluster.must(QUERY) == [(1000,)]
    answer = cluster.insist("SELECT * FROM v", seconds=180)
    expect(answer.error != "55000", f"the view gives {answer}")
    assert answer.rows == [(1000,)]

"""A replace with a constant that can never work must be refused, however that is written."""

import pytest
from rig import expect

VIEW = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, ({})::text AS x FROM t"


@pytest.mark.parametrize("value", ["at AT TIME ZONE (SELECT 'Europe/Pariss')", "log(1, id)", "repeat(s, 2000000000)"])
def test(cluster, value):
    cluster.found()
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP, s TEXT)",
        "INSERT INTO t VALUES (2, '2027-01-04', 'a')",
        VIEW.format("s"),
    )
    cluster.ask(VIEW.format(value))
    answer = cluster.ask("TABLE v")
    expect(answer.rows == [(2, "a")], f"after a replace with {value}, the view gives {answer}")

"""`COLLATE "C"` must hold for a value wherever it goes, as in PostgreSQL, or the query must be refused."""

import pytest
from scenes.same_as_postgres import expect_like_postgres

SET_UP = ["CREATE TABLE names (name TEXT)", "INSERT INTO names VALUES ('rené')"]


def run(cluster, again):
    name, test = 'name COLLATE "C"', rf"SELECT n{again} ~ '^\w+$', upper(n{again}) FROM"
    cases = [
        [f"{test} (SELECT max({name}) AS n FROM names) x"],
        [f"{test} (SELECT {name} AS n FROM names UNION SELECT {name} FROM names) x"],
        [f"{test} (SELECT first_value({name}) OVER () AS n FROM names) x"],
        [f"CREATE MATERIALIZED VIEW v AS SELECT {name} AS n FROM names", f"{test} v"],
        [f"CREATE TABLE t AS SELECT {name} AS n FROM names", f"{test} t"],
    ]
    expect_like_postgres(cluster, SET_UP, cases)


@pytest.mark.quick
def test(cluster):
    run(cluster, "")


def test_control(cluster):
    run(cluster, ' COLLATE "C"')

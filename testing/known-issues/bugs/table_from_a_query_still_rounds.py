"""A query mixes two NUMERIC types, and also casts one to the other. Its table must keep all digits of later writes."""

import pytest
from scenes.same_as_postgres import expect_like_postgres

SET_UP = ["CREATE TABLE pay (fee NUMERIC(8, 2), tax NUMERIC(8, 2), amount NUMERIC(12, 2))"]
QUERIES = [
    "SELECT {fee} AS x FROM pay UNION ALL SELECT tax FROM pay",
    "SELECT coalesce({fee}, tax) AS x FROM pay",
    "SELECT coalesce(amount, tax) AS x, {fee} AS another FROM pay",
]


def run(cluster, fee):
    cases = [
        (
            f"CREATE TABLE t{n} AS {query.format(fee=fee)}",
            f"INSERT INTO t{n} (x) VALUES (3.14159)",
            f"SELECT x::text FROM t{n}",
        )
        for n, query in enumerate(QUERIES)
    ]
    expect_like_postgres(cluster, SET_UP, cases)


@pytest.mark.quick
def test(cluster):
    run(cluster, "fee::NUMERIC(12, 2)")


def test_control(cluster):
    run(cluster, "amount")

"""SQ1: a time is rounded to the precision that its column has now, and CREATE TABLE AS keeps that precision."""

import pytest
from scenes.script_oracle import expect_as_postgres


def cases(time):
    return [
        f"""
        CREATE TABLE sales (at TIMESTAMP(0))
        CREATE TABLE archive AS SELECT * FROM sales
        INSERT INTO archive VALUES ('{time}')
        SELECT at::date::text FROM archive
        """,
        f"""
        CREATE TABLE offers (id INT, ends TIMESTAMP(0) DEFAULT '{time}')
        ALTER TABLE offers ALTER ends TYPE TIMESTAMP(3)
        INSERT INTO offers (id) VALUES (1)
        SELECT ends::text FROM offers
        """,
    ]


@pytest.mark.quick
def test(cluster):
    expect_as_postgres(cluster, "", cases("2027-01-31 23:59:59.999"))


def test_control(cluster):
    expect_as_postgres(cluster, "", cases("2027-01-31 23:59:59"), may_refuse=False)

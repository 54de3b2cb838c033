"""SQ1: rare forms give PostgreSQL's values, or are refused with 0A000. Each pair is such a form and its control."""

import pytest
from scenes.oracle import expect_as_postgres

SETUP = """
    CREATE TABLE prices (whole INT, exact NUMERIC, steps NUMERIC(6, 2)[], net CIDR, path CHAR(3)[], fee NUMERIC(6, 2))
    INSERT INTO prices VALUES (2, 2.00, '{1.5}', '10.0.0.1/32', '{a}', 1)
"""
COPIED = "CREATE TABLE {0} AS SELECT {1} AS step FROM prices\nINSERT INTO {0} VALUES (1.005) RETURNING step"
PAIRS = [
    ('SELECT 65::"char"', "SELECT chr(65)"),
    ("""SELECT ''::"char" """, "SELECT ''::char"),
    ("""SELECT '{"a": {"b": 1}, "a": {}}'::json #> '{a,b}'""", """SELECT '{"a": {"b": 1}}'::json #> '{a,b}'"""),
    ("""SELECT '{"a": 1}'::jsonb #> path FROM prices""", """SELECT '{"a": 1}'::jsonb #> path::text[] FROM prices"""),
    ("SELECT nullif(net, '::/0') FROM prices", "SELECT nullif(net::inet, '::/0') FROM prices"),
    (
        "SELECT n FROM (SELECT whole AS n FROM prices) a JOIN (SELECT exact AS n FROM prices) b USING (n)",
        "SELECT n FROM (SELECT exact AS n FROM prices) a JOIN (SELECT whole AS n FROM prices) b USING (n)",
    ),
    (COPIED.format("firsts", "steps[1]"), COPIED.format("firsts", "steps[1]::numeric(9, 2)")),
    (COPIED.format("sums", "(fee + fee)::numeric(7, 2)"), COPIED.format("sums", "(fee + fee)::numeric(9, 2)")),
]


@pytest.mark.quick
def test(cluster):
    expect_as_postgres(cluster, SETUP, [case for case, _ in PAIRS], may_refuse=True)


def test_control(cluster):
    expect_as_postgres(cluster, SETUP, [case for _, case in PAIRS])

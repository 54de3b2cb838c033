"""SQ1, SQ2: a good statement is answered, or refused with 0A000 if it needs what the manual does not list."""

from scenes.oracle import expect_as_postgres

SETUP = r"""
    CREATE TABLE visits (id INT PRIMARY KEY, ip INET, took TIME, body BYTEA, tags TEXT[])
    INSERT INTO visits VALUES (1, '10.0.0.1', '00:10', '\x41', '{b,a}')
"""
LISTED = [
    "PREPARE few (INT[]) AS SELECT id FROM visits WHERE id = ANY ($1)\nEXECUTE few ('{1,2}')",
    "CREATE FUNCTION among(INT, INT[]) RETURNS BOOLEAN RETURN $1 = ANY ($2)\nSELECT among(1, '{1}')",
    "SELECT array_agg(tag) FROM (SELECT * FROM visits ORDER BY id) v, unnest(tags) tag",
    "SELECT string_agg(one || other, ' ') FROM visits, unnest(tags) one, unnest(tags) other",
    "SELECT substring('abc' FROM 'b'::char)",
]
UNLISTED = [
    "SELECT ip + 1 FROM visits",
    "SELECT ip & '255.0.0.0' FROM visits",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY took) FROM visits",
    "SELECT string_agg(body, ',') FROM visits",
    "SELECT body LIKE 'A%' FROM visits",
    "SELECT array_ndims(tags) FROM visits",
    "CREATE FUNCTION how_many(VARIADIC INT[]) RETURNS INT RETURN cardinality($1)\nSELECT how_many(1, 2)",
]


def test(cluster):
    expect_as_postgres(cluster, SETUP, LISTED)


def test_unlisted(cluster):
    expect_as_postgres(cluster, SETUP, UNLISTED, may_refuse=True)


def test_control(cluster):
    cases = [
        "PREPARE few AS SELECT id FROM visits WHERE id = ANY ($1)\nEXECUTE few ('{1,2}')",
        "CREATE FUNCTION among(one INT, many INT[]) RETURNS BOOLEAN RETURN one = ANY (many)\nSELECT among(1, '{1}')",
        "SELECT array_agg(tag) FROM visits, unnest(tags) tag",
    ]
    expect_as_postgres(cluster, SETUP, cases)

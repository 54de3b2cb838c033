"""SQ1: the search path skips a schema that its user may not use, as PostgreSQL's does."""

from contextlib import closing

from rig import expect


def run(cluster, path):
    cluster.found()
    cluster.must(
        "CREATE USER ann",
        "CREATE SCHEMA staging",
        "CREATE TABLE staging.fees (id INT PRIMARY KEY)",
        "CREATE TABLE fees (id INT PRIMARY KEY)",
        "INSERT INTO fees VALUES (1)",
        "GRANT SELECT ON fees TO ann",
        "CREATE FUNCTION top_fee() RETURNS int LANGUAGE SQL AS 'SELECT max(id) FROM fees'",
    )
    with closing(cluster.session(user="ann")) as ann:
        ann.must(f"SET search_path = {path}")
        got = [ann.ask(text) for text in ("SELECT current_schema()", "SELECT id FROM fees", "SELECT top_fee()")]
    expect([one.rows for one in got] == [[("public",)], [(1,)], [(1,)]], f"she got {got}")


def test(cluster):
    run(cluster, "staging, public")


def test_control(cluster):
    run(cluster, "public")

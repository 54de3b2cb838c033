"""A foreign key refers to a unique column beside the key. A large version inserts rows, and moves one value to another key."""

from rig import expect, until
from scenes.pair import Pair

NO_TEMPORARY = (
    "CREATE USER plain",
    "GRANT ALL ON SCHEMA public TO plain",
    "GRANT ALL ON copy TO plain",
    "REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC",
)


def start(pair, user="postgres", columns="*"):
    pair.cluster.must(pair.sink("t").replace("username = 'postgres'", f"username = '{user}'"))
    assert agrees(pair, columns), pair.state("k")


def agrees(pair, columns="*"):
    return until(
        lambda: pair.agree(f"SELECT {columns} FROM t ORDER BY 1", f"SELECT {columns} FROM copy ORDER BY 1"), 20
    )


def run(cluster, rows):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, email text UNIQUE)",
        "CREATE TABLE mails (email text REFERENCES copy (email) ON DELETE CASCADE)",
        *NO_TEMPORARY,
    )
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, email TEXT)", "INSERT INTO t VALUES (1, 'a'), (2, 'b')")
    start(pair, "plain")
    pair.postgres.must("INSERT INTO mails VALUES ('a')")
    insert = f"INSERT INTO t SELECT i, 'u' || i FROM generate_series(10, {rows}) i"
    cluster.must(f"BEGIN; DELETE FROM t WHERE id = 1; {insert}; INSERT INTO t VALUES (99999, 'a'); COMMIT")
    expect(agrees(pair), f"the sink shows {pair.state('k')}")


def test(cluster):
    run(cluster, 30000)


def test_control(cluster):
    run(cluster, 30)

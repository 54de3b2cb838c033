"""Staff refer to teams, and teams to staff. The sink stalls though no row is at stake."""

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


COLUMNS = "id, team, desk"


def run(cluster, user):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE copy (id int PRIMARY KEY, team int, desk int UNIQUE, touched timestamp)",
        "CREATE TABLE teams (id int PRIMARY KEY, owner int REFERENCES copy ON DELETE CASCADE)",
        "ALTER TABLE copy ADD FOREIGN KEY (team) REFERENCES teams ON DELETE SET NULL",
        *NO_TEMPORARY,
    )
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, team INT, desk INT, touched TIMESTAMP)",
        "INSERT INTO t SELECT i, NULL, i, NULL FROM generate_series(1, 20) i",
    )
    start(pair, user)
    pair.postgres.must("INSERT INTO teams VALUES (7, 1)")
    cluster.must("UPDATE t SET team = 7 WHERE id > 1")
    assert agrees(pair, COLUMNS)
    cluster.must("BEGIN; UPDATE t SET team = NULL; DELETE FROM t WHERE id = 1; COMMIT")
    expect(agrees(pair, COLUMNS), f"the sink shows {pair.state('k')}")


def test_owner_leaves_with_no_temporary_tables(cluster):
    run(cluster, "plain")


def test_control(cluster):
    run(cluster, "postgres")

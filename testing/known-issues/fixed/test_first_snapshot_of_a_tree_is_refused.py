"""An empty table refers to itself. Its first snapshot must arrive, as it does without that foreign key."""

from rig import expect, until
from scenes.pair import Pair


def start(pair, more="", user="postgres"):
    login = f"database = '127.0.0.1:{pair.port}/postgres', database_username = '{user}'"
    pair.cluster.must(f"CREATE SINK k FROM t WITH ({login}, database_table = 'copy'{more})")


def run(cluster, reference, *setup):
    pair = Pair(cluster)
    pair.postgres.must(
        f"CREATE TABLE copy (id int PRIMARY KEY, boss int {reference}, changed timestamptz)",
        "CREATE USER plain",
        "GRANT ALL ON SCHEMA public TO plain",
        "GRANT ALL ON copy TO plain",
        *setup,
    )
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, boss INT)", "INSERT INTO t VALUES (1, NULL), (2, 1)")
    start(pair, user="plain")
    is_there = until(lambda: pair.agree("SELECT count(*) FROM t", "SELECT count(*) FROM copy"), 20)
    expect(is_there, f"the sink shows {pair.state('k')}")


TOUCH = (
    "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changed = now(); RETURN NEW; END'",
    "CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON copy FOR EACH ROW EXECUTE FUNCTION touch()",
)
APPEND_ONLY = "REVOKE UPDATE, DELETE ON copy FROM plain"


def test_trigger_sets_a_time(cluster):
    run(cluster, "REFERENCES copy", *TOUCH)


def test_user_may_only_append(cluster):
    run(cluster, "REFERENCES copy", APPEND_ONLY)


def test_control(cluster):
    run(cluster, "", *TOUCH, APPEND_ONLY)

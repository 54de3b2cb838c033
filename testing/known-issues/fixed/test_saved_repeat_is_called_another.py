"""A parameter's type is inferred from a column that the write fills, and that type changes.

The repeat of the saved write must get its first answer or 40003. 22023 tells the client to send it under a new key (G3, G4).
"""

import os

import psycopg
from rig import expect
from rig.releases import released_launcher
from scenes.surroundings import connect

WIDEN = "ALTER TABLE pay ALTER cents TYPE BIGINT"
CHANGE = """BEGIN; ALTER TABLE pay ADD fresh NUMERIC; UPDATE pay SET fresh = cents;
            ALTER TABLE pay DROP cents; ALTER TABLE pay RENAME fresh TO cents; COMMIT"""


def send(cluster, other_writes):
    """Gives the SQLSTATE, if it fails. psycopg leaves the type of a string to the server."""
    with connect(cluster) as link:
        try:
            if other_writes:
                link.execute("BEGIN")
            link.execute("SET write_id = 'till:1'")
            for each in range(other_writes):
                link.execute(f"INSERT INTO log VALUES ({each}) RETURNING id")
            link.execute("INSERT INTO pay (cents) VALUES (%s)", ["5"])
            if other_writes:
                link.execute("COMMIT")
        except psycopg.Error as error:
            return error.sqlstate
    return None


def run(cluster, migration, other_writes=0, is_old=False):
    launcher = cluster.launcher
    if is_old:
        cluster.launcher = os.environ.get("RELEASED") or released_launcher("5074c773")
    cluster.found(3, "--shards-per-node", "1")
    cluster.must("CREATE TABLE pay (note TEXT, cents INT)", "CREATE TABLE log (id INT)")
    assert not send(cluster, other_writes)
    if is_old:
        cluster.kill(0, 1, 2)
        cluster.launcher = launcher
        cluster.start(0, 1, 2)
        cluster.await_whole()
    cluster.must(migration)
    error = send(cluster, other_writes)
    assert cluster.must("SELECT count(*) FROM pay") == [(1,)]
    expect(error in (None, "40003"), f"the repeat of a saved write got {error}")


def test_old_key_after_a_change_of_type(cluster):
    run(cluster, CHANGE, is_old=True)


def test_long_transaction_after_a_change_of_type(cluster):
    run(cluster, CHANGE, other_writes=32)


def test_control_new_key(cluster):
    run(cluster, CHANGE)


def test_control_widening(cluster):
    run(cluster, WIDEN, other_writes=32)

"""The repeat of a saved write must get its first answer, or else 40003 (G3).

Every other error says that nothing is saved (G13), so its client sends the write again under a new name, and it counts twice.
"""

import json

import rig

COLUMNS = "(cents INT, state TEXT NOT NULL DEFAULT 'new')"
MIGRATIONS = {
    "renamed": "ALTER TABLE renamed RENAME TO renamed_old",
    "swapped": f"BEGIN; ALTER TABLE swapped RENAME TO swapped_old; CREATE TABLE swapped {COLUMNS}; COMMIT",
    "no_default": "ALTER TABLE no_default ALTER state DROP DEFAULT",
    "renamed_column": "ALTER TABLE renamed_column RENAME cents TO amount",
    "dropped_column": "ALTER TABLE dropped_column DROP cents",
}


def send(cluster, table):
    """The SQLSTATEs of a named INSERT and a named POST."""
    answer = cluster.ask(f"SET write_id = '{table}:1'; INSERT INTO {table} (cents) VALUES (100), (200)")
    _, text = cluster.http(
        f"/v1/tables/{table}/rows", "cents\n300", kind="text/csv", headers={"Idempotency-Key": f"{table}:2"}
    )
    return [answer.error, json.loads(text).get("error", {}).get("code", "")]


def run(cluster, migrates):
    cluster.found(3)
    first = 32765 if migrates else 1
    cluster.must(f"CREATE TABLE last_numbers (n SMALLINT GENERATED ALWAYS AS IDENTITY (START WITH {first}), cents INT)")
    cluster.must(*(f"CREATE TABLE {table} {COLUMNS}" for table in MIGRATIONS))
    tables = [*MIGRATIONS, "last_numbers"]
    assert all(send(cluster, table) == ["", ""] for table in tables)
    if migrates:
        cluster.must(*MIGRATIONS.values())
    refusals = {table: codes for table in tables if set(codes := send(cluster, table)) - {"", "40003"}}
    rig.expect(not refusals, f"repeats of a saved INSERT and POST got {refusals}")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)

"""The repeat of a saved write gets its first answer, or at worst 40003. It never gets a refusal, which says that
nothing is saved and that the rows should be sent under a new key (G3, G4, G13, MG1)."""

import io

import rig

COLUMNS = "(id INT, cents INT, memo TEXT)"
MIGRATIONS = {
    "swapped": f"BEGIN; CREATE TABLE fresh {COLUMNS}; INSERT INTO fresh SELECT * FROM swapped;"
    " ALTER TABLE swapped RENAME TO former; ALTER TABLE fresh RENAME TO swapped; COMMIT",
    "renamed": "ALTER TABLE renamed RENAME TO other",
    "narrowed": "ALTER TABLE narrowed DROP memo",
}


def send(cluster, table):
    """The error of each of three named writes."""
    session = cluster.session(1)
    insert = session.ask(f"SET write_id = '{table}:1'; INSERT INTO {table} (id, cents) VALUES (1, 100)")
    session.must(f"SET write_id = '{table}:2'")
    copy = session._answer(lambda cursor: cursor.copy_expert(f"COPY {table} FROM STDIN", io.StringIO("2\t5\tx\n")), 60)
    status, _ = cluster.http(f"/v1/tables/{table}/rows", '{"id": 3}', headers={"Idempotency-Key": f"{table}:3"})
    return {"INSERT": insert.error, "COPY": copy.error, "POST": {200: "", 504: "40003"}.get(status, status)}


def run(cluster, migrates):
    cluster.found()
    refusals = []
    for table, migration in MIGRATIONS.items():
        cluster.must(f"CREATE TABLE {table} {COLUMNS}")
        assert not any(send(cluster, table).values())
        assert cluster.must(f"SELECT count(*) FROM {table}") == [(3,)]
        if migrates:
            cluster.must(migration)
        refusals += [
            f"{table} {way}: {code}" for way, code in send(cluster, table).items() if code not in ("", "40003")
        ]
    rig.expect(not refusals, f"repeats of saved writes were refused: {refusals}")


def test(cluster):
    run(cluster, migrates=True)


def test_control(cluster):
    run(cluster, migrates=False)

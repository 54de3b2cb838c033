"""What `pg_dump --schema-only` writes defines the same tables and views, or the dump fails (SQ7).

Each dump is loaded into PostgreSQL, since Dunlin takes few of its statements.
"""

import subprocess

import pytest
from rig import expect
from rig.postgres import Postgres

PAY = "CREATE TABLE pay (id INT PRIMARY KEY, gross INT, net INT, at TIMESTAMPTZ)"
ROW = "INSERT INTO pay VALUES (1, 100, 97, '2027-01-01 23:30+00')"
CASES = {
    "zone": [PAY, "CREATE MATERIALIZED VIEW v WITH (timezone = 'Europe/Paris') AS SELECT at::date AS day FROM pay"],
    "names": [PAY, "CREATE MATERIALIZED VIEW v (payment, amount) AS SELECT id, gross FROM pay"],
    "renamed": [
        PAY,
        "CREATE MATERIALIZED VIEW v AS SELECT net AS n FROM pay",
        "ALTER TABLE pay RENAME net TO old",
        "ALTER TABLE pay RENAME gross TO net",
    ],
    "calls": [
        PAY,
        "CREATE FUNCTION fee(n INT) RETURNS INT RETURN n / 10",
        "CREATE MATERIALIZED VIEW v AS SELECT fee(gross) FROM pay",
    ],
    "dated": [PAY.replace(")", ", day DATE DEFAULT current_date)"), "CREATE MATERIALIZED VIEW v AS SELECT id FROM pay"],
}


def run(cluster, cases):
    cluster.found()
    postgres, wrong = Postgres(cluster), []
    for schema, definitions in cases.items():
        session = cluster.session()
        session.must(f"CREATE SCHEMA {schema}", f"SET search_path = {schema}", *definitions, ROW)
        words = f"pg_dump -h 127.0.0.1 -p {cluster.port} -U admin --schema-only --no-owner --schema {schema} dunlin"
        dump = subprocess.run(words.split(), capture_output=True, text=True)
        if dump.returncode:
            assert "not supported" in dump.stderr
            continue
        words = f"psql -Xq -h 127.0.0.1 -p {postgres.port} -U postgres -v ON_ERROR_STOP=1"
        load = subprocess.run(words.split(), input=dump.stdout, capture_output=True, text=True)
        if load.returncode:
            wrong.append(f"{schema}: {load.stderr.splitlines()[0]}")
            continue
        postgres.session.must("SET TIME ZONE 'UTC'", f"SET search_path = {schema}", ROW, "REFRESH MATERIALIZED VIEW v")
        views = []
        for one in session, postgres.session:
            cursor = one.link.cursor()
            cursor.execute("TABLE v")
            views.append(
                {column.name: str(cell) for column, cell in zip(cursor.description, cursor.fetchone(), strict=False)}
            )
        if views[0] != views[1]:
            wrong.append(f"{schema}: {views[1]}, not {views[0]}")
    expect(not wrong, f"{len(wrong)} of {len(cases)}: " + "; ".join(wrong))


@pytest.mark.quick
def test(cluster):
    run(cluster, CASES)


def test_control(cluster):
    run(cluster, {"plain": [PAY, "CREATE MATERIALIZED VIEW v AS SELECT at::date AS day, gross FROM pay"]})

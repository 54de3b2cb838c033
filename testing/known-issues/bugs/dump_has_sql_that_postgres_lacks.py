"""What pg_dump writes must load into PostgreSQL."""

import subprocess

from rig import expect
from rig.jvm import ROOT
from rig.postgres import Postgres

TOOLS = ROOT / ".build/.psql-18/bin"


def run(cluster, *definitions):
    cluster.found()
    postgres = Postgres(cluster)
    wrong = []
    for number, definition in enumerate(definitions):
        table = "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ)"
        cluster.session().must(f"CREATE SCHEMA s{number}", f"SET search_path = s{number}", table, definition)
        source = f"postgresql://admin@{cluster.address(0)}/dunlin"
        command = [TOOLS / "pg_dump", "-O", "-s", "-n", f"s{number}", source]
        dump = subprocess.run(command, capture_output=True, text=True, check=True)
        sql = dump.stdout.replace("SET transaction_timeout = 0;", "")
        target = f"postgresql://postgres@127.0.0.1:{postgres.port}/postgres"
        load = subprocess.run([TOOLS / "psql", "-vON_ERROR_STOP=1", target], input=sql, capture_output=True, text=True)
        if load.returncode:
            wrong.append(load.stderr.splitlines()[0])
    expect(not wrong, f"{len(wrong)} dumps do not load: {wrong}")


def test(cluster):
    run(
        cluster,
        "CREATE TABLE kept (at TIMESTAMPTZ NOT NULL) WITH (event_time = 'at', retention = '1 day')",
        "CREATE VIEW v AS SELECT window_start, count(*) FROM TUMBLE(t, at, INTERVAL '1 hour') GROUP BY 1",
        "CREATE VIEW v WITH (timezone = 'Europe/Paris') AS SELECT at::date FROM t",
        "CREATE FUNCTION nodes() RETURNS BIGINT RETURN (SELECT count(*) FROM dunlin.nodes)",
        "CREATE INDEX i ON t ((at::date))",
    )


def test_control(cluster):
    run(
        cluster,
        "CREATE VIEW v AS SELECT date_trunc('hour', at), count(*) FROM t GROUP BY 1",
        "CREATE VIEW v AS SELECT at FROM t GROUP BY id",
        "CREATE INDEX i ON t (at)",
    )

"""A dump must load into PostgreSQL, or else pg_dump must fail."""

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
        dump = subprocess.run([TOOLS / "pg_dump", "-O", "-n", f"s{number}", source], capture_output=True, text=True)
        if dump.returncode:
            assert "a dump of" in dump.stderr
            continue
        sql = dump.stdout.replace("SET transaction_timeout = 0;", "")
        target = f"postgresql://postgres@127.0.0.1:{postgres.port}/postgres"
        load = subprocess.run([TOOLS / "psql", "-vON_ERROR_STOP=1", target], input=sql, capture_output=True, text=True)
        if load.returncode:
            wrong.append(load.stderr.splitlines()[0])
    expect(not wrong, f"{len(wrong)} dumps do not load: {wrong}")


def test(cluster):
    run(
        cluster,
        "CREATE VIEW v AS SELECT window_start, count(*) FROM TUMBLE(t, at, INTERVAL '1 hour') GROUP BY 1",
        "CREATE VIEW v AS SELECT a.id FROM t a ASOF JOIN t b ON a.id = b.id AND a.at >= b.at",
        "CREATE VIEW v AS SELECT id FROM t QUALIFY row_number() OVER (ORDER BY id) = 1",
        "CREATE VIEW v AS SELECT approx_count_distinct(id) FROM t",
        "CREATE INDEX i ON t ((at::date))",
    )


def test_control(cluster):
    run(
        cluster,
        "CREATE VIEW v AS SELECT date_trunc('hour', at), count(*) FROM t GROUP BY 1",
        "CREATE INDEX i ON t (at)",
    )

"""The dump of a view that groups by a primary key must load after one of its table's columns is renamed."""

import subprocess

from rig import expect
from rig.jvm import ROOT
from rig.postgres import Postgres

TOOLS = ROOT / ".build/.psql-18/bin"


def run(cluster, document):
    cluster.found()
    postgres = Postgres(cluster)
    cluster.must(
        f"CREATE TABLE t (id INT PRIMARY KEY, n INT, doc {document})",
        "CREATE VIEW v AS SELECT n, doc FROM t GROUP BY id",
        "ALTER TABLE t RENAME n TO m",
    )
    command = [TOOLS / "pg_dump", "-O", "-s", f"postgresql://admin@{cluster.address(0)}/dunlin"]
    dump = subprocess.run(command, capture_output=True, text=True, check=True)
    sql = dump.stdout.replace("SET transaction_timeout = 0;", "")
    target = f"postgresql://postgres@127.0.0.1:{postgres.port}/postgres"
    load = subprocess.run([TOOLS / "psql", "-vON_ERROR_STOP=1", target], input=sql, capture_output=True, text=True)
    expect(not load.returncode, load.stderr)


def test(cluster):
    run(cluster, "JSON")


def test_control(cluster):
    run(cluster, "JSONB")

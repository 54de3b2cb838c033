"""A dump must load also if a view names its database, or has an unused window and a changed input."""

import subprocess

import pytest
from rig import expect
from rig.jvm import ROOT
from rig.postgres import Postgres

TOOLS = ROOT / ".build/.psql-18/bin"


def run(cluster, *statements):
    cluster.found()
    postgres = Postgres(cluster)
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, net INT, gross INT)", *statements)
    command = [TOOLS / "pg_dump", "-O", "-s", f"postgresql://admin@{cluster.address(0)}/dunlin"]
    dump = subprocess.run(command, capture_output=True, text=True, check=True)
    sql = dump.stdout.replace("SET transaction_timeout = 0;", "")
    target = f"postgresql://postgres@127.0.0.1:{postgres.port}/postgres"
    load = subprocess.run([TOOLS / "psql", "-vON_ERROR_STOP=1", target], input=sql, capture_output=True, text=True)
    expect(not load.returncode, load.stderr)


WINDOWED = "CREATE VIEW v AS SELECT net FROM pay GROUP BY id WINDOW x AS (ORDER BY gross)"


@pytest.mark.parametrize(
    "statements",
    [[WINDOWED, "ALTER TABLE pay RENAME net TO old"], ["CREATE VIEW v AS SELECT net FROM dunlin.public.pay"]],
    ids=["window", "database"],
)
def test(cluster, statements):
    run(cluster, *statements)


def test_control(cluster):
    run(cluster, WINDOWED, "CREATE VIEW w AS SELECT net FROM public.pay")

"""`pg_dump --data-only` has no definitions, so an index in another time zone must not make it fail."""

import subprocess

from rig import expect
from rig.jvm import ROOT


def run(cluster, zone):
    cluster.found()
    cluster.session().must(
        f"SET timezone = '{zone}'",
        "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ)",
        "INSERT INTO t VALUES (1, now())",
        "CREATE INDEX i ON t ((at::date))",
    )
    command = [ROOT / ".build/.psql-18/bin/pg_dump", "--data-only", f"postgresql://admin@{cluster.address(0)}/dunlin"]
    dump = subprocess.run(command, capture_output=True, text=True)
    expect(dump.returncode == 0, dump.stderr)


def test(cluster):
    run(cluster, "Europe/Berlin")


def test_control(cluster):
    run(cluster, "UTC")

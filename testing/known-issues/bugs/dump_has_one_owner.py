"""A dump names the true owner of each object, or else pg_dump must fail."""

import subprocess

from rig import expect
from rig.jvm import ROOT


def run(cluster, wanted):
    cluster.found()
    cluster.must("CREATE USER ann", "CREATE SCHEMA s AUTHORIZATION ann")
    command = [ROOT / ".build/.psql-18/bin/pg_dump", "-s", f"postgresql://admin@{cluster.address(0)}/dunlin"]
    dump = subprocess.run(command, capture_output=True, text=True, check=True)
    expect(wanted in dump.stdout, f"the dump lacks `{wanted}`")


def test(cluster):
    run(cluster, "ALTER SCHEMA s OWNER TO ann")


def test_control(cluster):
    run(cluster, "GRANT ALL ON SCHEMA s TO ann")

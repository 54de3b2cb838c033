"""A dump names the true owner of each object, also if its author is no administrator."""

import subprocess

from rig import expect
from rig.jvm import ROOT


def run(cluster, user):
    cluster.found()
    cluster.must("CREATE USER ann", "CREATE USER bob", "CREATE SCHEMA s AUTHORIZATION ann")
    command = [ROOT / ".build/.psql-18/bin/pg_dump", "-s", f"postgresql://{user}@{cluster.address(0)}/dunlin"]
    dump = subprocess.run(command, capture_output=True, text=True, check=True)
    expect("ALTER SCHEMA s OWNER TO ann" in dump.stdout, f"the dump of {user} lacks the owner")


def test(cluster):
    run(cluster, "bob")


def test_control(cluster):
    run(cluster, "admin")

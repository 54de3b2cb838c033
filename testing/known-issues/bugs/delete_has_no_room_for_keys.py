"""The disks are at their reserve, and a table is mostly keys. A DELETE with any condition must go on."""

import shlex
import subprocess

import pytest
from rig import expect

STEP = 20_000
# Each node gets a small disk of its own, in a namespace that ends with it. $3 is its folder.
LAUNCHER = """#!/bin/sh
mkdir -p "$3"
exec unshare -rm sh -c 'mount -t tmpfs -o size=80m none "$3" && case $3 in *-0) touch "$3/found";; esac; exec "$0" "$@"' {} "$@"
"""


def test(cluster):
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("it needs a mount namespace")
    script = cluster.folder / "launcher"
    script.write_text(LAUNCHER.format(shlex.quote(str(cluster.launcher))))
    script.chmod(0o700)
    cluster.launcher = script
    cluster.found(3, "--disk-reserve-mb", "48", heap="512m")
    cluster.must("CREATE TABLE t (k TEXT PRIMARY KEY)")
    for first in range(0, 100 * STEP, STEP):
        rows = f"SELECT md5(i::text) FROM generate_series({first}, {first + STEP - 1}) i"
        if cluster.ask(f"INSERT INTO t {rows}").error == "53100":
            break
    else:
        pytest.fail("the disks did not fill")
    answer = cluster.ask("DELETE FROM t WHERE k LIKE '%'", seconds=120)
    expect(answer.error != "53100", f"it gives {answer}")
    assert not answer.error

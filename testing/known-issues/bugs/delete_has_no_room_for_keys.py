"""A disk is at its reserve, and a table is mostly keys. A DELETE with any condition must go on."""

import pytest
from rig import expect
from rig.disks import SmallDisk

STEP = 20_000


def test(cluster):
    SmallDisk(cluster, 2, megabytes=80)
    cluster.found(3, "--disk-reserve-mb", "48", heap="512m")
    cluster.must("CREATE TABLE t (k TEXT PRIMARY KEY)")
    for first in range(0, 100 * STEP, STEP):
        rows = f"SELECT md5(i::text) FROM generate_series({first}, {first + STEP - 1}) i"
        if cluster.ask(f"INSERT INTO t {rows}").error == "53100":
            break
    else:
        pytest.fail("the disk did not fill")
    answer = cluster.ask("DELETE FROM t WHERE k ~ '.'", seconds=120)
    expect(answer.error != "53100", f"it gives {answer}")
    assert not answer.error

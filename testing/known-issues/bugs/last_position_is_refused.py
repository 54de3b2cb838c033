"""All nodes die in the epoch of a write, and one is salvaged with it. AFTER that write's version must resume."""

import shutil

import pytest
from rig import expect

RESUME = "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE t {}; FETCH 1 FROM c"


@pytest.mark.race
def test(cluster):
    cluster.found(3, "--epoch-millis", "2000")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", RESUME.format(""), "SELECT * FROM t")
    [(position,)] = cluster.must("INSERT INTO t VALUES (1) RETURNING _version")
    cluster.kill(0, 1, 2)
    for lost in (1, 2):
        shutil.rmtree(cluster.data(lost))
    salvage = cluster.command("salvage", "--force", "--dir", cluster.data(0), "--survivors", cluster.address(0))
    assert salvage.returncode == 0, salvage.stdout
    cluster.start(0, 1, 2)
    assert cluster.must("SELECT * FROM t") == [(1,)]
    answer = cluster.insist(RESUME.format(f"AFTER {position}"))
    expect(answer.error != "72000", f"it gives {answer}")
    assert not answer.error

"""Without credentials, a user who has been dropped must not gain rights."""

import pytest
from rig import expect


@pytest.mark.quick
def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT)", "INSERT INTO t VALUES (1)", "CREATE USER ann PASSWORD 'long and random'")
    assert cluster.insist("SELECT * FROM t", user="ann").error == "42501"
    cluster.must("DROP USER ann", "SELECT * FROM t")
    expect(not cluster.ask("SELECT * FROM t", user="ann").rows, "ann reads a table that she was never granted")

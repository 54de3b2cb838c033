"""The JSON number -0.0, as a parameter of /v1/sql, must keep its sign."""

import pytest
from rig import expect, until


@pytest.mark.quick
def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, x DOUBLE PRECISION)")
    request = '{"sql": "INSERT INTO t VALUES (1, $1)", "params": [-0.0]}'
    assert until(lambda: cluster.http("/v1/sql", request, kind="application/json")[0] == 200, 60)
    [(stored,)] = cluster.must("SELECT x::text FROM t")
    expect(stored == "-0", f"it is stored as {stored}")

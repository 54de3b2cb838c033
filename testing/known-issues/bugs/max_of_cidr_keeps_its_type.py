"""As in PostgreSQL, the max of a CIDR must be an INET, whose text has no /32."""

from rig import expect


def test(cluster):
    cluster.found()
    cluster.insist("CREATE TABLE t (network CIDR)")
    cluster.insist("INSERT INTO t VALUES ('10.0.0.1')")
    answer = cluster.insist("SELECT concat(max(network)) FROM t")
    expect(answer.rows != [("10.0.0.1/32",)], f"it gives {answer}")
    assert answer.rows == [("10.0.0.1",)]

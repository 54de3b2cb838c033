"""An upsert may set a key's column to the value that it has, also if that is a time with a precision."""

from rig import expect


def upsert(cluster, kind):
    cluster.found()
    cluster.must(f"CREATE TABLE t (at {kind} PRIMARY KEY, n INT)")
    answer = cluster.insist(
        "INSERT INTO t VALUES ('2027-01-01', 1) ON CONFLICT (at) DO UPDATE SET at = excluded.at, n = excluded.n"
    )
    expect(not answer.error, f"the upsert got {answer}")


def test(cluster):
    upsert(cluster, "TIMESTAMP(3)")


def test_control(cluster):
    upsert(cluster, "TIMESTAMP")

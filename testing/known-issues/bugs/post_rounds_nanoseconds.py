"""Each row that a POST calls saved is in the table, also if two keys differ only in their nanoseconds."""

import json

from rig import expect


def run(cluster, *fractions):
    cluster.found()
    cluster.must("CREATE TABLE ticks (at TIMESTAMP PRIMARY KEY)")
    lines = "\n".join(json.dumps({"at": f"2027-01-01 00:00:00.{fraction}"}) for fraction in fractions)
    status, text = cluster.http("/v1/tables/ticks/rows", lines)
    assert status in (200, 422), text
    saved, rows = json.loads(text)["saved"], cluster.must("TABLE ticks")
    expect(len(rows) == saved, f"{saved} rows are called saved, and the table has {rows}")


def test(cluster):
    run(cluster, "000000100", "000000200")


def test_control(cluster):
    run(cluster, "000001", "000002")

"""The first copy must end under PostgreSQL 17's transaction_timeout, as it does under the older time-outs."""

import os

import pytest
from rig import expect
from rig.jvm import ROOT
from scenes.pair import Pair

TOOLS = ROOT / ".build/.psql-18/bin"


def check(cluster, monkeypatch, setting, limit):
    if not (TOOLS / "initdb").exists():
        pytest.skip("the checkout has no PostgreSQL 18")
    monkeypatch.setenv("PATH", str(TOOLS), prepend=os.pathsep)
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE t (id int PRIMARY KEY, note text)",
        "INSERT INTO t SELECT i, repeat('x', 100) FROM generate_series(1, 400000) i",
        "CREATE PUBLICATION p FOR TABLE t",
        f"ALTER DATABASE postgres SET {setting} = '{limit}'",
    )
    answer = cluster.insist(pair.subscription())
    expect(not answer.error, f"CREATE SUBSCRIPTION gave {answer}")
    pair.expect_equal("s", "SELECT count(*) FROM t", seconds=90)


@pytest.mark.parametrize("limit", ["400ms", "3s"])
def test(cluster, monkeypatch, limit):
    check(cluster, monkeypatch, "transaction_timeout", limit)


def test_control(cluster, monkeypatch):
    check(cluster, monkeypatch, "statement_timeout", "400ms")

"""A replace that would turn a working view into errors must be refused, also if its own transaction's row is the cause."""

from rig import expect

GROUPS = "SELECT card, {} AS share FROM pay GROUP BY card"
TOTAL = f"SELECT max(share) FROM ({GROUPS}) cards"


def run(cluster, query):
    cluster.found(heap="256m")
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, card TEXT, n INT)")
    cluster.load("pay", "i, md5(i::text), 1", 1_000_000, 50_000)
    cluster.must("CREATE MATERIALIZED VIEW v AS " + query.format("sum(n)"))
    assert cluster.ask(TOTAL.format("100 / sum(n)")).error == "54000"
    replace = "CREATE OR REPLACE MATERIALIZED VIEW v AS " + query.format("100 / sum(n)")
    commit = cluster.ask(f"BEGIN; UPDATE pay SET n = 0 WHERE id = 7; {replace}; COMMIT", seconds=150)
    expect(commit.error == "22012", f"the commit gave {commit}")


def test(cluster):
    run(cluster, TOTAL)


def test_control(cluster):
    run(cluster, GROUPS)

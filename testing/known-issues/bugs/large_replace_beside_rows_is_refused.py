"""A transaction may write rows and replace a large view over them, if that leaves no row in error."""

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
    change = f"BEGIN; UPDATE pay SET n = {{}} WHERE id = 7; {replace}; COMMIT"
    refusal = cluster.ask(change.format(0), seconds=150).error
    assert refusal in ("22012", "54000")
    commit = cluster.ask(change.format(2), seconds=150)
    expect(refusal == "22012" and not commit.error, f"the commits gave {refusal} and {commit}")


def test(cluster):
    run(cluster, TOTAL)


def test_control(cluster):
    run(cluster, GROUPS)

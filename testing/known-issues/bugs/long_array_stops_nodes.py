"""An array past its limit of 1,048,576 characters gives 54000, or suspends its view. It stops no node (M1, LM1)."""

from rig import expect
from scenes.bystanders import post, stops_with_restarts

WORDS = "CREATE MATERIALIZED VIEW words AS SELECT w, count(*) FROM docs, string_to_table(body, ' ') w GROUP BY 1"

# 10 MB, where a row may have 16 MiB.
MANY = 5_000_000


def set_up(cluster):
    cluster.found()
    cluster.must("CREATE TABLE docs (id INT PRIMARY KEY, body TEXT, samples INT[])")


def split_in_a_view(cluster, body):
    set_up(cluster)
    cluster.must(WORDS)
    assert post(cluster, "docs", id=1, body=body) == 200 or cluster.stopped()
    stops = stops_with_restarts(cluster, seconds=60)
    expect(not stops, f"after one saved row, nodes stopped: {stops}")


def test(cluster):
    split_in_a_view(cluster, "0 " * MANY)


def test_select(cluster):
    set_up(cluster)
    assert post(cluster, "docs", id=1, body="0 " * MANY) == 200
    answer = cluster.ask("SELECT cardinality(string_to_array(body, ' ')) FROM docs", seconds=90)
    cluster.expect_all_live(f"a SELECT that gave {answer}")


def test_post(cluster):
    set_up(cluster)
    status = post(cluster, "docs", id=1, samples="{" + "10," * (MANY - 1) + "10}")
    cluster.expect_all_live(f"a POST that got the status {status}")


def test_control(cluster):
    """A text of the same length, and with as long an array, but of a thousand words."""
    split_in_a_view(cluster, ("0" * (2 * MANY // 1000 - 1) + " ") * 1000)

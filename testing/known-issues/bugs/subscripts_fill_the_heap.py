"""A query of one valid array is answered or refused. It stops no node, and holds up nobody else (M1, M2)."""

import pytest
from rig import expect
from scenes.bystanders import Bystander, post


def run(cluster, column):
    cluster.found()
    cluster.must("CREATE TABLE docs (id INT PRIMARY KEY, words TEXT[])")
    assert post(cluster, "docs", id=1, words="{" + ",".join(str(i % 1000) for i in range(250_000)) + "}") == 200
    bystander = Bystander(cluster, node=1)
    columns = ", ".join(column.format(place) for place in range(1, 61))
    answer = cluster.ask(f"SELECT {columns} FROM docs", seconds=60)
    cluster.expect_all_live(f"a SELECT of one row of 1 MB, which gave {answer}")
    bystander.await_service(30)
    expect(bystander.longest_wait() < 15, f"another client waited {bystander.longest_wait():.0f} s")


@pytest.mark.race
def test(cluster):
    run(cluster, "words[{0}]")


def test_control(cluster):
    """A slice takes the array apart as often, but does not keep the parts."""
    run(cluster, "words[{0}:{0}]")

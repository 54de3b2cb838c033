"""As in PostgreSQL, a LIKE pattern that ends with its escape must give false for a text that differs earlier."""

from rig import expect


def test(cluster):
    cluster.found()
    answer = cluster.insist("SELECT 'b' LIKE 'a\\'")
    expect(answer.error != "22025", f"it gives {answer}")
    assert answer.rows == [(False,)]

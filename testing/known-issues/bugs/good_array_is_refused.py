"""As in PostgreSQL, a cast must cut an array's elements, and a backslash needs no quotes around it."""

import pytest
from rig import expect


@pytest.mark.parametrize(
    ("array", "first"),
    [("'{abc}'::TEXT[]::VARCHAR(1)[]", "a"), ("'{a\\,b}'::TEXT[]", "a,b")],
    ids=["cast", "backslash"],
)
def test(cluster, array, first):
    cluster.found()
    answer = cluster.insist(f"SELECT ({array})[1]")
    expect(answer.error not in ("22001", "22P02"), f"it gives {answer}")
    assert answer.rows == [(first,)]

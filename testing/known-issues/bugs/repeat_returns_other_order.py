"""The repeat of a named INSERT from a query must give its rows in their first order, whatever the query finds now."""

from rig import expect

WRITE = "SET write_id = 'mover:1'; INSERT INTO kept SELECT id FROM inbox ORDER BY id RETURNING id"


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE inbox (id INT PRIMARY KEY)", "CREATE TABLE kept (id INT PRIMARY KEY)")
    cluster.load("inbox", "i", 20, 20)
    first = cluster.must(WRITE)
    again = cluster.must("DELETE FROM inbox", WRITE)
    assert sorted(again) == sorted(first)
    expect(again == first, f"it gives {again}, and first gave {first}")

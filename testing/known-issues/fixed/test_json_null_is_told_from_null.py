"""An event stream tells apart all rows of a view, so that the console can show each (S1, HT4)."""

from rig import expect
from scenes.events import first_events


def run(cluster, second):
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (p JSONB)",
        f"INSERT INTO pay VALUES ('{{}}'), ('{second}')",
        "CREATE MATERIALIZED VIEW cards AS SELECT p->'card' AS card, count(*) FROM pay GROUP BY 1",
    )
    rows = [row for row in first_events(cluster, "cards")[1] if row.get("_op") == "insert"]
    keys = [(row["card"], "_json_null:card" in row) for row in rows]
    assert len(keys) == 2
    expect(keys[0] != keys[1], f"two rows have one key: {keys}")


def test(cluster):
    run(cluster, '{"card": null}')


def test_control(cluster):
    run(cluster, '{"card": 123}')

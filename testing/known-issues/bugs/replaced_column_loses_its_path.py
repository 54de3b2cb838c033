"""A column with a path or a unit is replaced: add, fill, drop, rename. The new one must get its values, or the source stall."""

from rig import expect
from scenes.feed import await_offset

CASES = {
    "p": ("BIGINT", "INT", ", paths = 'a: x.y'", {"x": {"y": 5}}),
    "u": ("TIMESTAMPTZ", "TIMESTAMP", ", timestamps = 'millis, a: seconds'", {"a": 1_800_000_000}),
}


def replace(cluster, kafka, changes_type):
    cluster.found()
    wrong = []
    for t, (old, other, more, fields) in CASES.items():
        kafka.create(t)
        cluster.must(f"CREATE TABLE {t} (id INT PRIMARY KEY, a {old})")
        kafka.source(t, t, "json", more)
        kafka.send(t, 1, {"id": 1} | fields)
        await_offset(cluster, f"{t}_in", 1)
        cluster.must(f"ALTER TABLE {t} ADD b {other if changes_type else old}", f"UPDATE {t} SET b = a")
        cluster.must(f"ALTER TABLE {t} DROP a", f"ALTER TABLE {t} RENAME b TO a")
        kafka.send(t, 2, {"id": 2} | fields)
        await_offset(cluster, f"{t}_in", 2)
        rows = cluster.must(f"SELECT a::text FROM {t} ORDER BY id")
        if rows != rows[:1] * 2 and not kafka.is_flagged(t):
            wrong.append((t, rows))
    expect(not wrong, f"the source runs, and equal records gave {wrong}")


def test(cluster, kafka):
    replace(cluster, kafka, False)


def test_control(cluster, kafka):
    replace(cluster, kafka, True)

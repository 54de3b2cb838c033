"""A Debezium source must save the database's value, or say that it cannot, whatever type the column has here."""

from rig import expect, until

CASES = {
    "bits": ("BIT(8)", "TEXT", "10100000"),
    "documents": ("TEXT", "JSONB", '{"a": 1}'),
    "floats": ("REAL", "DOUBLE PRECISION", "123456792"),
    "times": ("TIMETZ", "TIME", "10:00+02"),
}


def check(debezium, cases):
    cluster, postgres = debezium.cluster, debezium.postgres
    for name, (there, _, value) in cases.items():
        postgres.must(
            f"CREATE TABLE {name} (id INT PRIMARY KEY, v {there})", f"INSERT INTO {name} VALUES (1, '{value}')"
        )
    cluster.found()
    debezium.start(*cases)
    wrong = []
    for name, (_, here, _) in cases.items():
        try:
            debezium.follow(name, f"id INT PRIMARY KEY, v {here}")
        except AssertionError as refusal:
            assert "55000" in str(refusal), refusal
            continue
        assert until(lambda: cluster.must(f"TABLE {name}") or debezium.kafka.is_flagged(name), 60)
        ours, theirs = (side.must(f"SELECT v::{here}::text FROM {name}") for side in (cluster, postgres))
        if ours != theirs and not debezium.kafka.is_flagged(name):
            wrong.append(f"{ours[0][0]} for {theirs[0][0]}")
    expect(not wrong, "; ".join(wrong))


def test(debezium):
    check(debezium, CASES)


def test_control(debezium):
    check(debezium, {name: (here, here, value) for name, (_, here, value) in CASES.items()})

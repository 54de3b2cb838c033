"""A source drops no digit or offset in silence (KS2), and stores no value that its column's type cannot have."""

import json

import rig
from confluent_kafka import Producer
from scenes.feed import await_offset


def read(cluster, kafka, cases):
    """Each case is a type, a value, and the texts that it may become. Gives the cases that became another."""
    cluster.found()
    kafka.create("sent")
    columns = ", ".join(f"c{n} {kind}" for n, (kind, _, _) in enumerate(cases))
    cluster.must(f"CREATE TABLE sent (id INT PRIMARY KEY, {columns})")
    kafka.source("sent", "sent", "json")
    kafka.send_all("sent", {str(n): {"id": n, f"c{n}": value} for n, (_, value, _) in enumerate(cases)})
    await_offset(cluster, "sent_in", len(cases))
    return [
        f"{value} is {text}"
        for n, (_, value, right) in enumerate(cases)
        for (text,) in cluster.must(f"SELECT c{n}::text FROM sent WHERE id = {n}")
        if text not in right
    ]


def stamp(cluster, kafka, kind):
    """Says what is wrong with a Kafka timestamp of 23:59:59.750 in a column of this type."""
    kafka.create("stamped")
    cluster.must(f"CREATE TABLE stamped (id INT PRIMARY KEY, at {kind})")
    kafka.source("stamped", "stamped", "json", ", timestamp_column = 'at'")
    [(midnight,)] = cluster.must("SELECT extract(epoch FROM current_date::timestamp)::bigint")
    producer = Producer(kafka.client)
    producer.produce("stamped", json.dumps({"id": 1}), timestamp=midnight * 1000 - 250)
    assert producer.flush(60) == 0
    await_offset(cluster, "stamped_in", 1)
    return [
        f"a {kind} holds {at}" for (at,) in cluster.must(f"SELECT at::text FROM stamped WHERE at <> at::text::{kind}")
    ]


def test(cluster, kafka):
    cases = [
        ("TIME", "12:00:00+02", ["10:00:00"]),
        ("TIME", "23:59:59.9999999", []),
        ("TIMESTAMP(6)", "2026-12-31T23:59:59.9999999", []),
        ("NUMERIC(5, 2)[]", "{1.005}", []),
        ("TIMESTAMP[]", "{2026-01-01T10:00+02}", ['{"2026-01-01 08:00:00"}']),
    ]
    wrong = read(cluster, kafka, cases) + stamp(cluster, kafka, "TIMESTAMP(0)")
    rig.expect(not wrong, "; ".join(wrong))


def test_control(cluster, kafka):
    cases = [
        ("TIME", "12:00:00", ["12:00:00"]),
        ("TIME(0)", "23:59:59.9", []),
        ("TIMESTAMP(3)", "2026-12-31T23:59:59.9999", []),
        ("NUMERIC(5, 2)", "1.005", []),
        ("TIMESTAMP", "2026-01-01T10:00+02", ["2026-01-01 08:00:00"]),
    ]
    wrong = read(cluster, kafka, cases) + stamp(cluster, kafka, "TIMESTAMP(3)")
    rig.expect(not wrong, "; ".join(wrong))

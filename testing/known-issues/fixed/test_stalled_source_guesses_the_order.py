"""A correction from a slow clock goes to another partition 5 s after its record, while the source is stalled."""

import time

from confluent_kafka import Producer
from rig import expect, until

TABLES = [f"t{i}" for i in range(6)]


def correct(cluster, kafka, is_stalled):
    cluster.found()
    for t in TABLES:
        kafka.create(t, 2)
        cluster.must(f"CREATE TABLE {t} (id INT PRIMARY KEY, n INT)")
        kafka.source(t, t, "upsert")
        if is_stalled:
            cluster.must(f"ALTER TABLE {t} RENAME n TO m")
    assert until(lambda: cluster.must("SELECT DISTINCT state FROM dunlin.sources") == [("running",)], 60)
    time.sleep(3)
    producer = Producer(kafka.client)
    for n in (0, 1):
        for t in TABLES:
            producer.produce(t, f'{{"n": {n}}}', "1", n, timestamp=int(1000 * time.time()) - 600_000 * n)
        assert producer.flush(60) == 0
        time.sleep(5)
    if is_stalled:
        cluster.must(*(f"ALTER TABLE {t} RENAME m TO n" for t in TABLES))
    assert until(lambda: cluster.must("SELECT sum(next_offset) FROM dunlin.sources") == [(2 * len(TABLES),)], 60)
    time.sleep(15)
    wrong = [t for t in TABLES if cluster.must(f"TABLE {t}") != [(1, 1)] and not kafka.is_flagged(t)]
    expect(not wrong, f"{wrong} keep the old value, with no stall or reject")


def test(cluster, kafka):
    correct(cluster, kafka, True)


def test_control(cluster, kafka):
    correct(cluster, kafka, False)

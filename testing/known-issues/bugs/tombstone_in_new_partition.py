"""A source must stall if compaction has removed a tombstone that it had not read, also in a new partition."""

from rig import expect, until
from rig.kafka import COMPACTED

# The partition of each topic's tombstone. The topic `old` is the control.
HOMES = {"old": 0, "new": 1}
PLACES = "SELECT name, next_offset FROM dunlin.sources WHERE state = 'running' ORDER BY name, kafka_partition"


def test(cluster, kafka):
    def is_compacted():
        for topic, partition in HOMES.items():
            kafka.send(topic, 2, {"id": 2}, partition)
        return all(record.value() for topic in HOMES for record in kafka.read(topic))

    cluster.found()
    for topic in HOMES:
        kafka.create(topic, delete_retention_ms=3000, **COMPACTED)
        cluster.must(f"CREATE TABLE {topic}_cards (id INT PRIMARY KEY)")
        kafka.source(f"{topic}_cards", topic, "upsert")
        kafka.send(topic, 1, {"id": 1})
    kafka.grow("new", 2)
    assert until(lambda: [offset for _, offset in cluster.must(PLACES)] == [1, 0, 1], 60)
    cluster.kill(0, 1, 2)
    for topic, partition in HOMES.items():
        kafka.send(topic, 1, None, partition)
    assert until(is_compacted, 120, pause=1.2)
    cluster.start(0, 1, 2)
    assert until(lambda: kafka.is_flagged("old_cards"), 90)
    assert until(lambda: cluster.must("SELECT 1 FROM new_cards WHERE id = 2") or kafka.is_flagged("new_cards"), 90)
    expect(kafka.is_flagged("new_cards") or not cluster.must("SELECT 1 FROM new_cards WHERE id = 1"), "row 1 stays")

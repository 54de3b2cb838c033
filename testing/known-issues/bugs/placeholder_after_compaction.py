"""If compaction removes the update that changed a large value, a later placeholder must not pass for the old value.

The topic has had a transaction, so a gap in its offsets proves nothing.
"""

from confluent_kafka import Producer
from rig import expect, until
from rig.kafka import COMPACTED


def test(cluster, kafka):
    def send(key, op, state, terms):
        kafka.send(
            "shop", {"id": key}, {"before": None, "after": {"id": key, "state": state, "terms": terms}, "op": op}
        )

    def is_compacted():
        send(2, "c", "other", "")
        return not any(b"new terms" in (record.value() or b"") for record in kafka.read("shop"))

    cluster.found()
    kafka.create("shop", **COMPACTED)
    cluster.must("CREATE TABLE deals (id INT PRIMARY KEY, state TEXT, terms TEXT)")
    kafka.source("deals", "shop", "debezium")
    send(1, "c", "draft", "old terms")
    assert until(lambda: cluster.must("SELECT next_offset FROM dunlin.sources") == [(1,)], 60)
    cluster.kill(0, 1, 2)
    producer = Producer(kafka.client | {"transactional.id": "connect"})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.produce("shop", None, '{"id": 3}')
    producer.commit_transaction(60)
    send(1, "u", "draft", "new terms")
    send(1, "u", "signed", "__debezium_unavailable_value")
    assert until(is_compacted, 90, pause=1.2)
    cluster.start(0, 1, 2)
    assert until(lambda: cluster.must("SELECT 1 FROM deals WHERE id = 2") or kafka.is_flagged("deals"), 90)
    rows = cluster.must("SELECT state, terms FROM deals WHERE id = 1")
    expect(rows != [("signed", "old terms")] or kafka.is_flagged("deals"), f"the database never had {rows}")

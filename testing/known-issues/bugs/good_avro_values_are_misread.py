"""Valid Avro whose values fit their columns is read with those values (AV1, KS2).

A field that no column takes is left out whatever it holds, as in plain JSON.
"""

import struct

from rig import expect, until
from scenes.avro import Registry, framed, record, send, text, whole

MILLIS = {"type": "long", "logicalType": "timestamp-millis"}
DOCUMENT = {"type": "string", "connect.name": "io.debezium.data.Json"}
YEAR_1 = -62_135_596_800_000


def run(cluster, kafka, cases):
    """Each case is a field's name, type and bytes, and the text that the table must have for it."""
    cluster.found()
    registry = Registry(cluster)
    kafka.create("pay")
    for number, (field, kind, data, _) in enumerate(cases):
        schema_id = registry.register("pay-value", record("Pay", id="long", **{field: kind}))
        send(kafka, "pay", {"value": framed(schema_id, whole(number), data)})
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, at TIMESTAMP, rate DOUBLE PRECISION, cents BIGINT, doc JSONB)")
    kafka.source("pay", "pay", "avro", f", schema_registry = '{registry.url}', ignore_fields = '*'")
    assert until(lambda: cluster.must("SELECT next_offset FROM dunlin.sources") == [(len(cases),)], 60)
    got = dict(cluster.must("SELECT kafka_offset, 'rejected: ' || left(reason, 40) FROM pay_in_rejects"))
    got |= dict(cluster.must("SELECT id, concat(at, rate, cents, doc) FROM pay"))
    wrong = [
        (field, wanted, got[number]) for number, (field, _, _, wanted) in enumerate(cases) if got[number] != wanted
    ]
    expect(not wrong, f"{len(wrong)} of {len(cases)} are wrong (field, wanted, got): {wrong}")


def test(cluster, kafka):
    cases = [
        # "Never", and Debezium's word for a large value that has not changed.
        ("unused", MILLIS, whole(2**63 - 1), ""),
        ("unused", DOCUMENT, text("__debezium_unavailable_value"), ""),
        # An unset time, which was midnight of the year 1 in a zone east of UTC.
        ("at", MILLIS, whole(YEAR_1 - 3_600_000), "0001-12-31 23:00:00 BC"),
        ("rate", "float", struct.pack("<f", 123456792), "123456792"),
        # A long that the schema has widened.
        ("cents", "double", struct.pack("<d", 5), "5"),
        ("doc", DOCUMENT, text("null"), "null"),
    ]
    run(cluster, kafka, cases)


def test_control(cluster, kafka):
    cases = [
        ("unused", MILLIS, whole(1_900_000_000_000), ""),
        ("unused", DOCUMENT, text("{}"), ""),
        ("at", MILLIS, whole(YEAR_1), "0001-01-01 00:00:00"),
        ("rate", "double", struct.pack("<d", 123456792), "123456792"),
        ("cents", "long", whole(5), "5"),
        ("doc", DOCUMENT, text("[null]"), "[null]"),
    ]
    run(cluster, kafka, cases)

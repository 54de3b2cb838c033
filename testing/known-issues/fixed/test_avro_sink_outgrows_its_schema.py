"""After a widening, an Avro sink must not write a decimal with more digits than the record's own schema allows."""

import json
import re

import pytest
from rig import expect, until
from scenes.avro import Registry


def check(kafka, first_digits):
    cluster, registry = kafka.cluster, Registry(kafka.cluster)
    cluster.found()
    kafka.create("out")
    options = f"brokers = '{kafka.address}', topic = 'out', format = 'avro', schema_registry = '{registry.url}'"
    cluster.must(
        f"CREATE TABLE pay (id INT PRIMARY KEY, amount NUMERIC({first_digits}, 2))",
        "INSERT INTO pay VALUES (1, 1)",
        f"CREATE SINK k FROM pay WITH ({options})",
    )
    assert until(lambda: kafka.read("out"), 60)
    cluster.session().must("ALTER TABLE pay ALTER amount TYPE NUMERIC(12, 2)", "INSERT INTO pay VALUES (2, 1234567.89)")

    def precision():
        """That of the last record with the new amount."""
        values = [record.value() for record in kafka.read("out") if record.value().endswith((123456789).to_bytes(4))]
        schema = values and registry.schemas[int.from_bytes(values[-1][1:5]) - 1]["schema"]
        return values and json.loads(re.search(r'"precision": (\d+)', schema)[1])

    assert until(precision, 60)
    expect(until(lambda: precision() >= 9, 10), f"1234567.89 stays in the topic as a decimal of {precision()} digits")


@pytest.mark.race
def test(kafka):
    check(kafka, 6)


def test_control(kafka):
    check(kafka, 10)

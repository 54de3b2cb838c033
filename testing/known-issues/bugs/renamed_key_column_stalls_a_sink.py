"""A sink follows the rename of a column of its key (MG1), or else the rename is refused."""

import pytest
from rig import expect, until
from scenes.avro import Registry


def run(cluster, kafka, options, column):
    cluster.found()
    kafka.create("out")
    options = options.format(registry=Registry(cluster).url)
    cluster.must("CREATE TABLE pay (card INT PRIMARY KEY, note TEXT)", "INSERT INTO pay VALUES (1, 'before')")
    cluster.must(f"CREATE SINK out FROM pay WITH (brokers = '{kafka.address}', topic = 'out', {options})")

    def has(word):
        return any(word in (record.value() or b"") for record in kafka.read("out"))

    assert until(lambda: has(b"before"), 60)
    assert cluster.insist(f"ALTER TABLE pay RENAME {column} TO renamed").error in ("", "2BP01", "0A000")
    until(lambda: cluster.must("SELECT 1 FROM dunlin.sinks WHERE state = 'stalled'"), 10)
    cluster.must("INSERT INTO pay VALUES (2, 'after')")
    expect(
        until(lambda: has(b"after"), 20),
        f"the sink writes no more: {cluster.must('SELECT state, last_error FROM dunlin.sinks')}",
    )


KINDS = pytest.mark.parametrize(
    "options", ["key = 'card'", "format = 'avro', schema_registry = '{registry}'"], ids=["option", "avro"]
)


@KINDS
def test(cluster, kafka, options):
    run(cluster, kafka, options, "card")


@KINDS
def test_control(cluster, kafka, options):
    run(cluster, kafka, options, "note")

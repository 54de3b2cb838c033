"""A correction from a slow clock goes to another partition 5 s after its record, while full disks refuse writes."""

import time

import pytest
from confluent_kafka import Producer
from rig import expect, until
from rig.disks import SmallDisk

TABLES = [f"t{i}" for i in range(6)]


def correct(cluster, kafka, is_full):
    disks = [SmallDisk(cluster, node, megabytes=200) for node in range(3)]
    (disks[0].folder / "found").touch()
    cluster.found(3, "--disk-reserve-mb", "64")
    cluster.must("CREATE TABLE probe (id INT)")
    for t in TABLES:
        kafka.create(t, 2)
        cluster.must(f"CREATE TABLE {t} (id INT PRIMARY KEY, n INT)")
        kafka.source(t, t, "upsert")
    assert until(lambda: cluster.must("SELECT DISTINCT state FROM dunlin.sources") == [("running",)], 60)
    time.sleep(3)
    for disk in disks:
        disk.take_all_but(megabytes=50 if is_full else 170)
    assert not is_full or until(lambda: cluster.ask("INSERT INTO probe VALUES (1)").error == "53100", 30)
    producer = Producer(kafka.client)
    for n in (0, 1):
        for t in TABLES:
            producer.produce(t, f'{{"n": {n}}}', "1", n, timestamp=int(1000 * time.time()) - 600_000 * n)
        assert producer.flush(60) == 0
        time.sleep(5 - 4 * n)
    for disk in disks:
        (disk.folder / "other-program").unlink()
    assert until(lambda: cluster.must("SELECT sum(next_offset) FROM dunlin.sources") == [(2 * len(TABLES),)], 90)
    time.sleep(15)
    wrong = [t for t in TABLES if cluster.must(f"TABLE {t}") != [(1, 1)] and not kafka.is_flagged(t)]
    expect(not wrong, f"{wrong} keep the old value, with no stall or reject")


@pytest.mark.race
def test(cluster, kafka):
    correct(cluster, kafka, True)


def test_control(cluster, kafka):
    correct(cluster, kafka, False)

"""`paused = 'true'` must stop a Kafka sink whose brokers are down, as it does a sink to PostgreSQL."""

import signal

from rig import expect
from scenes.secure_kafka import SecureKafka


def check(cluster, is_down):
    kafka = SecureKafka(cluster)
    cluster.found()
    kafka.create("out")
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY)")
    kafka.sink("pay", "out")
    if is_down:
        kafka.process.send_signal(signal.SIGKILL)
        kafka.process.wait()
    answer = cluster.insist("ALTER SINK out SET (paused = 'true')")
    expect(not answer.error, answer)


def test(cluster):
    check(cluster, True)


def test_control(cluster):
    check(cluster, False)

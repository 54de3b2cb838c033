"""A Kafka broker beside a cluster, with a client of its own. It takes the ports + 10 and + 11."""

import json
import subprocess
from contextlib import closing

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from rig.jvm import java

# The cleaner then comes within seconds.
COMPACTED = {"cleanup_policy": "compact", "segment_ms": 1000, "min_cleanable_dirty_ratio": 0.01}


class Kafka:
    def __init__(self, cluster):
        self.cluster, self.address = cluster, cluster.address(10)
        settings = cluster.folder / "broker.properties"
        settings.write_text(f"""
            process.roles=broker,controller
            node.id=0
            listeners=PLAINTEXT://{self.address},CONTROLLER://{cluster.address(11)}
            controller.listener.names=CONTROLLER
            controller.quorum.voters=0@{cluster.address(11)}
            log.dirs={cluster.folder}/broker
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            log.segment.delete.delay.ms=1000
            log.cleaner.backoff.ms=500
            log.cleaner.dedupe.buffer.size=8000000
            log.index.size.max.bytes=1000000
        """)
        cluster_id = "A" * 21 + "Q"
        subprocess.run(java(cluster, "kafka.tools.StorageTool", "format", "-t", cluster_id, "-c", settings), check=True)
        cluster.launch(java(cluster, "kafka.Kafka", settings))
        self.client = {"bootstrap.servers": self.address, "log_level": 0}
        self.admin = AdminClient(self.client)

    def topics(self):
        return self.admin.list_topics(timeout=120).topics

    def create(self, topic, partitions=1, **config):
        config = {name.replace("_", "."): str(value) for name, value in config.items()}
        self.admin.create_topics([NewTopic(topic, partitions, 1, config=config)], request_timeout=120)[topic].result()

    def send(self, topic, key, value, partition=0):
        self.send_all(topic, {json.dumps(key): value}, partition)

    def send_all(self, topic, values_by_key, partition=0):
        """Sends each value as JSON. None makes a tombstone."""
        producer, errors = Producer(self.client, on_delivery=lambda error, _: errors.append(error)), []
        for key, value in values_by_key.items():
            producer.produce(topic, value and json.dumps(value), key, partition)
        producer.flush(60)
        assert errors == [None] * len(values_by_key)

    def read(self, topic, isolation="read_committed"):
        """All records that the topic has now."""
        settings = {"group.id": "test", "isolation.level": isolation, "enable.partition.eof": True}
        unread, records = set(self.topics()[topic].partitions), []
        with closing(Consumer(self.client | settings | {"enable.auto.commit": False})) as consumer:
            consumer.assign([TopicPartition(topic, partition, OFFSET_BEGINNING) for partition in unread])
            while unread:
                record = consumer.poll(60)
                if record.error():
                    assert record.error().code() == KafkaError._PARTITION_EOF, record.error()
                    unread.discard(record.partition())
                else:
                    records.append(record)
        return records

    def ids_in(self, topic):
        """The ids of the rows that a consumer of a sink's topic ends with."""
        last = {record.key(): record.value() for record in self.read(topic)}
        return sorted(json.loads(key)["id"] for key, value in last.items() if value)

    def source(self, table, topic, form):
        """The source is named TABLE_in."""
        options = f"brokers = '{self.address}', topic = '{topic}', format = '{form}'"
        self.cluster.must(f"CREATE SOURCE {table}_in INTO {table} WITH ({options})")

    def sink(self, relation, topic):
        self.cluster.must(f"CREATE SINK {topic} FROM {relation} WITH (brokers = '{self.address}', topic = '{topic}')")

    def is_flagged(self, table):
        """Whether the table's source has told of trouble, by a reject or a stall."""
        stalled = f"SELECT 1 FROM dunlin.sources WHERE name = '{table}_in' AND state = 'stalled'"
        return bool(self.cluster.must(f"SELECT 1 FROM {table}_in_rejects") or self.cluster.must(stalled))

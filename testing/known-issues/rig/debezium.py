"""A PostgreSQL server, and Debezium with the example's settings. They take the ports + 12 and + 13."""

import os

from rig import until
from rig.jvm import BUILT, ROOT, java
from rig.postgres import Postgres


class Debezium:
    def __init__(self, kafka):
        self.kafka, self.cluster = kafka, kafka.cluster
        server = Postgres(self.cluster)
        self.port, self.postgres = server.port, server.session

    def start(self, *tables, settings=""):
        """Starts Connect, and waits until these tables have topics. `settings` override the example's."""
        worker, connector = (self.cluster.folder / f"{name}.properties" for name in ("worker", "connector"))
        connector.write_text((ROOT / "examples/debezium/postgres.properties").read_text() + settings)
        worker.write_text(f"""
            bootstrap.servers={self.kafka.address}
            listeners=http://{self.cluster.address(13)}
            plugin.path={BUILT}/plugins
            plugin.discovery=service_load
            offset.storage.file.filename={self.cluster.folder}/connect.offsets
            offset.flush.interval.ms=200
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            config.providers=env
            config.providers.env.class=org.apache.kafka.common.config.provider.EnvVarConfigProvider
        """)
        login = {"PGHOST": "127.0.0.1", "PGPORT": str(self.port), "PGDATABASE": "postgres", "PGUSER": "postgres"}
        command = java(self.cluster, "org.apache.kafka.connect.cli.ConnectStandalone", worker, connector)
        self.cluster.launch(command, env=os.environ | login | {"PGPASSWORD": "none"})
        topics = {f"shop.public.{table}" for table in tables}
        assert until(lambda: topics <= set(self.kafka.topics()), 180), "Debezium made no topics"

    def follow(self, table, columns):
        """Makes Dunlin's copy of a table."""
        self.cluster.must(f"CREATE TABLE {table} ({columns})")
        addresses = (
            f", connector = 'http://{self.cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{self.port}/postgres', database_username = 'postgres'"
        )
        self.kafka.source(table, f"shop.public.{table}", "debezium", addresses)

    def agrees(self, query):
        return self.cluster.must(query) == self.postgres.must(query)

"""Accounts whose total is 0, followed through a real Debezium that can be killed."""

import time

from rig import spawn, until

COLUMNS = "id INT PRIMARY KEY, balance INT"


class Watch:
    """The rows that a subscriber of a view is given."""

    def __init__(self, cluster, view, node=0):
        self.rows, session = [], cluster.session(node)
        spawn(session.link.cursor().copy_expert, f"COPY (SUBSCRIBE {view}) TO STDOUT", self)
        assert until(lambda: self.rows, 30)

    def write(self, line):
        cells = (line if isinstance(line, str) else line.decode()).rstrip("\n").split("\t")
        if cells[2] not in ("progress", "delete"):
            self.rows.append(cells[3:])


class Bank:
    def __init__(self, cluster, debezium, tables=("accounts",), rows=200, columns=COLUMNS, flush_ms=200):
        self.cluster, self.debezium, self.postgres, self.columns = cluster, debezium, debezium.postgres, columns
        for table in tables:
            self.postgres.must(
                f"CREATE TABLE {table} ({columns})", f"INSERT INTO {table} SELECT generate_series(1, {rows}), 0"
            )
        cluster.start(0, 1, 2)
        launch = cluster.launch

        def launch_connect(command, **how):
            worker = cluster.folder / "worker.properties"
            worker.write_text(worker.read_text().replace("interval.ms=200", f"interval.ms={flush_ms}"))
            self.again = lambda: launch(command, **how)
            self.start_connect()

        cluster.launch = launch_connect
        debezium.start(*tables)
        cluster.launch = launch
        cluster.await_whole()

    def start_connect(self):
        self.connect = self.again()

    def kill_connect(self):
        self.connect.kill()
        self.connect.wait()

    def await_flush(self):
        offsets, now = self.cluster.folder / "connect.offsets", time.time()
        assert until(lambda: offsets.exists() and offsets.stat().st_mtime > now, 130)

    def follow(self, table="accounts", more=""):
        cluster = self.cluster
        cluster.must(f"CREATE TABLE {table} ({self.columns})")
        text = (
            f"CREATE SOURCE {table}_in INTO {table} WITH (brokers = '{self.debezium.kafka.address}', format = 'debezium',"
            f" topic = 'shop.public.{table}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{self.debezium.port}/postgres', database_username = 'postgres'{more}"
        )
        if (answer := cluster.insist(text + ")")).error:
            print("NOTE: 5074c773 wants the option:", answer)
            cluster.must(text + ", unchecked = 'transactions')")
        assert self.agrees(60, table), self.state()

    def agrees(self, seconds, table="accounts"):
        return until(lambda: self.debezium.agrees(f"SELECT id, balance FROM {table} ORDER BY 1"), seconds)

    def state(self):
        return self.cluster.must("SELECT state, last_error FROM dunlin.sources")

"""A PostgreSQL server for logical replication. It takes the port + 12."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from rig import expect, until
from rig.sql import Session


class Postgres:
    def __init__(self, cluster):
        self.cluster, self.port = cluster, cluster.port + 12
        tools = Path(shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))).parent
        data, how = cluster.folder / "postgres", {"cwd": "/"}
        data.mkdir()
        if os.geteuid() == 0:
            cluster.folder.chmod(0o755)
            shutil.chown(data, "nobody")
            how["user"] = "nobody"
        make = [tools / "initdb", "-D", data, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "-N"]
        subprocess.run(make, check=True, stdout=subprocess.DEVNULL, **how)
        run = [tools / "postgres", "-D", data, "-p", str(self.port), "-h", "127.0.0.1", "-k", ""]
        server = cluster.launch([*run, "-c", "wal_level=logical", "-c", "fsync=off"], **how)
        # A kill would leave its children and its shared memory behind.
        cluster.callback(server.wait)
        cluster.callback(server.send_signal, signal.SIGQUIT)
        assert until(lambda: not self._session().refusal, 60), "PostgreSQL did not start"
        self.session = self._session()

    def _session(self):
        return Session(port=self.port, user="postgres", dbname="postgres")

    def subscribe(self):
        """Publishes all tables, and waits until the cluster follows them."""
        self.session.must("CREATE TABLE marker (id INT PRIMARY KEY)")
        self.session.must("CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)")
        address = f"host=127.0.0.1 port={self.port} dbname=postgres user=postgres"
        self.cluster.must(f"CREATE SUBSCRIPTION s CONNECTION '{address}' PUBLICATION p")
        assert until(lambda: self._state() == "running", 60), "the subscription did not start"

    def expect_equal_or_stalled(self, query):
        """Judges once the subscription has come past all that was written."""
        self.session.must("INSERT INTO marker VALUES (1)")
        assert until(lambda: self.cluster.must("SELECT * FROM marker") or self._state() == "stalled", 60)
        there = self.session.must(query)
        is_right = until(lambda: self.cluster.must(query) == there or self._state() == "stalled", 8)
        expect(is_right, f"{self.cluster.must(query)}, for {there}")

    def _state(self):
        return self.cluster.must("SELECT state FROM dunlin.subscriptions")[0][0]

#!/usr/bin/python3
"""Has the released builds write the folders that UpgradesTest opens. The folders must never change.

usage: make.py LAUNCHER_OF_5bce8da LAUNCHER_OF_89464723 BROKERS

The brokers must have the topics `in` and `out`. It needs psql.
"""

import base64
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

HERE = Path(__file__).parent
PORT = 24441
UNFINISHED_PORT = 27441
SMALL_PORT = 27451
FOUNDERS = 3
NODES = 4
NO_CHECKPOINTS = ("--checkpoint-millis", "3600000")
STILL_BUILDING = "CREATE MATERIALIZED VIEW building AS SELECT k, sum(id) FROM crowd GROUP BY 1"
UNFINISHED = {
    "works": "SELECT count(*) AS n, sum(id) AS total FROM other JOIN base USING (id)",
    "fails": "SELECT max(a.id - b.id) AS n FROM other a JOIN other b USING (k)",
}


def psql(*statements, user="admin"):
    command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", "-h", "127.0.0.1", "-p", str(PORT), "-U", user]
    return command + [part for statement in statements for part in ("-c", statement)]


def sql(*statements, user="admin", check=True):
    result = subprocess.run(psql(*statements, user=user), capture_output=True, text=True)
    if check and result.returncode:
        sys.exit(f"{statements}: {result.stderr}")
    return None if result.returncode else result.stdout


def run_script(name):
    lines = iter(line for line in (HERE / name).read_text().splitlines() if line and not line.startswith("--"))
    for line in lines:
        if line.startswith("SET "):
            sql(line, next(lines))
        elif line[0] not in "!?":
            sql(line)
        elif sql(line[1:], check=False) is not None and line[0] == "!":
            sys.exit(f"{line} has succeeded")


def wait_for(query):
    deadline = time.monotonic() + 120
    while sql(query, check=False) != "t\n":
        if time.monotonic() > deadline:
            sys.exit(f"never true: {query}")
        time.sleep(0.2)


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.processes = []

    def start(self, launcher, count, *options):
        founders = ",".join(f"127.0.0.1:{PORT + node}" for node in range(FOUNDERS))
        environment = dict(os.environ, DUNLIN_JAVA_OPTIONS="-Xmx600m", DUNLIN_CACHE="off")
        if not (self.folder / "node-0").exists():
            # What `dunlin found` does. Earlier releases lack that command, and ignore the file.
            (self.folder / "node-0").mkdir()
            (self.folder / "node-0" / "found").touch()
        for node in range(len(self.processes), count):
            command = [launcher, "node", "--dir", self.folder / f"node-{node}", "--cores", "1", "--join", founders]
            command += ["--listen", f"127.0.0.1:{PORT + node}", "--shards-per-node", "3", *options]
            self.processes.append(subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL))
        wait_for(f"SELECT count(DISTINCT owner) = {count} FROM dunlin.shards")
        wait_for("SELECT count(*) >= 0 FROM dunlin.queries")

    def kill(self):
        for process in self.processes:
            process.kill()
            process.wait()
        self.processes = []


def make(name, releases, brokers):
    """Each release is a launcher and its own scripts. The last one writes the tail of the logs."""
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch))
        try:
            for launcher, *scripts in releases:
                if (cluster.folder / "node-0").exists():
                    cluster.start(launcher, NODES)
                else:
                    fill(cluster, launcher, brokers)
                for script in scripts:
                    if script == "in-steps.sql":
                        cluster.kill()
                        cluster.start(launcher, NODES, "--build-slices", "3")
                    run_script(script)
                time.sleep(10)  # for two checkpoints
                cluster.kill()
            cluster.start(releases[-1][0], NODES, "--build-slices", "100000", *NO_CHECKPOINTS)
            run_script("tail.sql")
            sql("SET write_id = 'till:2'", "UPDATE accounts SET balance = balance - 1 WHERE id = 2", user="feed")
            tables = sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename <> 'crowd'")
            queries = [f"TABLE {table}" for table in sorted(tables.split())]
            queries += ["SELECT count(*), sum(id) FROM crowd", "TABLE dunlin.grants", "SELECT name FROM dunlin.users"]
            (HERE / f"{name}.txt").write_text("".join(f"# {query}\n{sql(query)}" for query in queries))
            build = subprocess.Popen(psql(STILL_BUILDING), stderr=subprocess.DEVNULL)
            wait_for("SELECT count(*) = 1 FROM dunlin.queries WHERE name = 'building' AND state = 'building'")
        finally:
            cluster.kill()
        build.wait()
        shutil.make_archive(HERE / name, "zip", scratch)


def fill(cluster, launcher, brokers):
    cluster.start(launcher, FOUNDERS)
    run_script("checkpointed.sql")
    sql("SET write_id = 'till:1'", "UPDATE accounts SET balance = balance - 10 WHERE id = 1", user="feed")
    sql(f"CREATE SOURCE incoming INTO events WITH (brokers = '{brokers}', topic = 'in', format = 'json')")
    sql(f"CREATE SINK outgoing FROM refunded WITH (brokers = '{brokers}', topic = 'out')")
    shards = int(sql("SELECT count(*) FROM dunlin.shards"))
    cluster.start(launcher, NODES)
    wait_for(f"SELECT count(*) > {shards} FROM dunlin.shards")


def make_mixed(launcher_4, launcher_5):
    """One folder of a cluster whose tables the first upgrade has mixed up, and that has gone on."""
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch))
        try:
            cluster.start(launcher_4, FOUNDERS, "--build-slices", "3")
            run_script("in-steps.sql")
            sql("CREATE TABLE disputes (id INT PRIMARY KEY, amount INT)")
            sql("DROP MATERIALIZED VIEW per_card CASCADE")
            time.sleep(10)
            cluster.kill()
            cluster.start(launcher_5, FOUNDERS)
            if sql("TABLE disputes") != "7|-5\n":
                sys.exit("the tables are not mixed up")
            sql("CREATE MATERIALIZED VIEW later AS SELECT count(*) FROM logins")
            sql("DROP TABLE credits", "CREATE TABLE credits (id INT PRIMARY KEY, amount INT)")
            time.sleep(10)
        finally:
            cluster.kill()
        shutil.make_archive(HERE / "mixed-tables", "zip", cluster.folder / "node-0")


def note_last_rows(name):
    queries = ["SELECT _version, * FROM pairs", "SELECT _version, * FROM gaps"]
    latest = "SET read_mode = 'latest'"
    (HERE / f"{name}.txt").write_text("".join(f"# {query}\n{sql(latest, query)}" for query in queries))


def make_unfinished(name, launcher):
    """A cluster with a suspended view's last rows, and with replaces that are under way."""
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch))
        try:
            cluster.start(launcher, FOUNDERS)
            run_script("unfinished.sql")
            wait_for("SELECT count(*) = 2 FROM dunlin.queries WHERE state = 'suspended'")
            time.sleep(10)
            cluster.kill()
            cluster.start(launcher, FOUNDERS, "--build-slices", "100000")
            note_last_rows(name)
            builds = [
                subprocess.Popen(
                    psql(f"CREATE OR REPLACE MATERIALIZED VIEW {view} AS {query}"), stderr=subprocess.DEVNULL
                )
                for view, query in UNFINISHED.items()
            ]
            wait_for("SELECT count(*) = 4 FROM dunlin.queries WHERE state = 'building'")
        finally:
            cluster.kill()
        for build in builds:
            build.wait()
        shutil.make_archive(HERE / name, "zip", scratch)


def post(user, key, lines):
    headers = {"Content-Type": "application/x-ndjson", "Idempotency-Key": key}
    headers["Authorization"] = "Basic " + base64.b64encode(f"{user}:".encode()).decode()
    request = urllib.request.Request(f"http://127.0.0.1:{PORT}/v1/tables/notes/rows", lines.encode(), headers)
    with contextlib.suppress(urllib.error.HTTPError):
        urllib.request.urlopen(request).close()


def make_bad_lines(name, launcher):
    """A cluster that has saved the good lines of two named POSTs."""
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch))
        try:
            cluster.start(launcher, FOUNDERS)
            sql("CREATE TABLE notes (n INT)", "CREATE USER feed PASSWORD 'long and random'")
            sql("GRANT ALL ON notes TO feed")
            post("feed", "till:1", '{"n": 1}\n{"n": "bad"}\n')
            post("admin", "desk:1", '{"n": 2}\n{"n": "bad"}\n')
            wait_for("SELECT count(*) = 2 FROM notes")
        finally:
            cluster.kill()
        shutil.make_archive(HERE / name, "zip", scratch)


def make_over_live(name, launcher):
    """A cluster in which views that are suspended with rows read a live one."""
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch))
        try:
            cluster.start(launcher, FOUNDERS)
            run_script("over-live.sql")
            wait_for("SELECT count(*) = 2 FROM dunlin.queries WHERE state = 'suspended'")
            time.sleep(10)
            note_last_rows(name)
        finally:
            cluster.kill()
        shutil.make_archive(HERE / name, "zip", scratch)


def main(launcher_4, launcher_5, brokers):
    four, five = (launcher_4, "format-4.sql"), (launcher_5, "format-5.sql")
    fixtures = {
        "format-4": [four],
        "format-4-in-steps": [(*four, "in-steps.sql")],
        "format-5": [five],
        "format-4-then-5": [four, five],
    }
    for name, releases in fixtures.items():
        if not (HERE / f"{name}.zip").exists():
            make(name, releases, brokers)
    if not (HERE / "mixed-tables.zip").exists():
        make_mixed(launcher_4, launcher_5)
    global PORT
    PORT = UNFINISHED_PORT
    for name, launcher in {"unfinished-4": launcher_4, "unfinished-5": launcher_5}.items():
        if not (HERE / f"{name}.zip").exists():
            make_unfinished(name, launcher)
    PORT = SMALL_PORT
    for name, launcher in {"bad-lines-4": launcher_4, "bad-lines-5": launcher_5}.items():
        if not (HERE / f"{name}.zip").exists():
            make_bad_lines(name, launcher)
    if not (HERE / "over-live-5.zip").exists():
        make_over_live("over-live-5", launcher_5)


if __name__ == "__main__":
    main(*sys.argv[1:])

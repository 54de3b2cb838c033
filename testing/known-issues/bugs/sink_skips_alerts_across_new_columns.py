"""A sink with snapshot = 'false' that is behind when its columns change sends each change, or stalls."""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import expect, spawn, until


def check(cluster, relation, options, received, change):
    cluster.found()
    cluster.must(
        "CREATE TABLE t (id TEXT PRIMARY KEY, v INT)", "CREATE MATERIALIZED VIEW alerts AS SELECT id FROM t WHERE v > 0"
    )
    cluster.must(
        f"CREATE SINK k FROM {relation} WITH ({options}, snapshot = 'false')", "INSERT INTO t VALUES ('first', 1)"
    )
    assert until(lambda: "first" in received(), 90)
    cluster.must("ALTER SINK k SET (paused = 'true')")
    until(lambda: False, 3)
    cluster.must("INSERT INTO t VALUES ('brief', 1)", "DELETE FROM t WHERE id = 'brief'", change)
    cluster.must("ALTER SINK k SET (paused = 'false')", "INSERT INTO t VALUES ('last', 1)")
    assert until(lambda: "last" in received() or cluster.must("SELECT 1 FROM dunlin.sinks WHERE state = 'stalled'"), 90)
    until(lambda: "brief" in received(), 5)
    state = cluster.must("SELECT state, last_error FROM dunlin.sinks")[0]
    expect("brief" in received() or state[0] == "stalled", f"an alert was never sent, and the state is {state}")


def check_webhook(cluster, change):
    bodies = []

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self):
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204)
            self.send_header("Connection", "close")
            self.end_headers()

    server = ThreadingHTTPServer(("127.0.0.1", cluster.port + 20), Receiver)
    spawn(server.serve_forever)
    cluster.callback(server.server_close)
    cluster.callback(server.shutdown)
    check(cluster, "alerts", f"url = 'http://{cluster.address(20)}/'", lambda: str(bodies), change)


def check_kafka(kafka, change):
    kafka.create("out")
    options = f"brokers = '{kafka.address}', topic = 'out'"
    check(kafka.cluster, "t", options, lambda: str([record.value() for record in kafka.read("out")]), change)


def test(cluster):
    check_webhook(cluster, "CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id, v FROM t WHERE v > 0")


def test_kafka(kafka):
    check_kafka(kafka, "ALTER TABLE t ADD COLUMN note TEXT")


def test_control(cluster):
    check_webhook(cluster, "CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id FROM t WHERE v > -1")


def test_control_kafka(kafka):
    check_kafka(kafka, "SELECT 1")

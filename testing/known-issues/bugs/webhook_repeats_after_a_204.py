"""Any status from 200 to 299 is a success (SK3), also a 204 from a framework that gives every answer a length."""

from rig import expect, until
from scenes.web import serve


def run(cluster, status):
    cluster.found()
    requests = []
    url = serve(cluster, 21, lambda _method, _path, body: requests.append(body) or (status, {}))
    cluster.must("CREATE TABLE alerts (id INT PRIMARY KEY, note TEXT)")
    cluster.must(f"CREATE SINK hook FROM alerts WITH (url = '{url}', snapshot = 'false')")
    cluster.must("INSERT INTO alerts VALUES (1, 'first')")
    assert until(lambda: requests, 60)
    until(lambda: len(requests) > 4, 15)
    state = cluster.must("SELECT state, last_error FROM dunlin.sinks")
    expect(len(requests) == 1, f"one alert was sent {len(requests)} times: {state}")


def test(cluster):
    run(cluster, 204)


def test_control(cluster):
    run(cluster, 200)

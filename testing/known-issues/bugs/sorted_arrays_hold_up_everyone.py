"""A view that sorts by arrays is quick, or is suspended. It does not hold up other tables' clients (M1, M2)."""

from rig import expect
from scenes.bystanders import Bystander

EMBEDDING = "{" + ",".join(f"{i / 7:.5f}" for i in range(1535)) + "}"


def run(cluster, kind):
    cluster.found()
    cluster.must(
        f"CREATE TABLE items (id INT PRIMARY KEY, embedding {kind})",
        "CREATE MATERIALIZED VIEW numbered AS SELECT id, dense_rank() OVER (ORDER BY embedding) AS twin FROM items",
        "CREATE MATERIALIZED VIEW twins AS SELECT max(twin) FROM numbered",
    )
    bystander = Bystander(cluster, node=1)
    cluster.load("items", f"i, array_prepend((i * 7919 % 1000)::float8, '{EMBEDDING}'::float8[])::{kind}", 600, 600)
    bystander.await_service(90)
    states = cluster.ask("SELECT name, state FROM dunlin.queries")
    expect(bystander.longest_wait() < 10, f"another client waited {bystander.longest_wait():.0f} s. Views: {states}")


def test(cluster):
    run(cluster, "FLOAT8[]")


def test_control(cluster):
    run(cluster, "TEXT")

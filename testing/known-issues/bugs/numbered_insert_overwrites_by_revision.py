"""A numbered key that is taken fails its INSERT with 23505, also in a table with a revision column (G1)."""

import pytest
import rig


def run(cluster, options):
    cluster.found()
    cluster.must(f"CREATE TABLE cases (id SERIAL PRIMARY KEY, note TEXT, rev BIGINT) {options}")
    cluster.must("INSERT INTO cases VALUES (1, 'loaded', 1), (2, 'loaded', 5)")
    answers = [cluster.ask("INSERT INTO cases (note, rev) VALUES ('new', 2)") for _ in range(2)]
    rows = cluster.must("SELECT id, note FROM cases ORDER BY 1")
    rig.expect(all(answer.error == "23505" for answer in answers), f"two new rows gave {answers}, and left {rows}")


@pytest.mark.quick
def test(cluster):
    run(cluster, "WITH (revision = 'rev')")


def test_control(cluster):
    run(cluster, "")

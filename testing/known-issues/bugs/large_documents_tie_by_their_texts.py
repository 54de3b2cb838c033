"""`max_by` must take the highest value of a tie, also among large documents."""

from rig import expect


def run(cluster, length):
    cluster.found()
    document = f"jsonb_build_array(n, repeat('x', {length}))"
    [(picked,)] = cluster.must(f"SELECT max_by({document}, 1) ->> 0 FROM generate_series(9, 10) n")
    expect(picked == "10", f"it takes {picked} over 10")


def test(cluster):
    run(cluster, 20_000)


def test_control(cluster):
    run(cluster, 9_000)

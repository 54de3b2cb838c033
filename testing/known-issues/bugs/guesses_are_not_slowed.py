"""After many wrong passwords for one user, a node must answer further guesses more slowly, or not at all."""

import time
from contextlib import closing

import pytest
from rig import expect, until

GUESSES = 300


@pytest.mark.race
def test(cluster):
    credentials = cluster.folder / "credentials"
    cluster.command("init", "--credentials", credentials, check=True)
    cluster.options = ("--credentials", credentials)
    cluster.start(0, 1, 2)

    def log_in(**secret):
        with closing(cluster.session(sslmode="require", **secret)) as session:
            return session.ask("SELECT 1")

    assert until(lambda: log_in(passfile=credentials / "admin.pgpass").rows, 120)
    start = time.monotonic()
    judged = sum("password authentication failed" in log_in(password=f"wrong {n}").message for n in range(GUESSES))
    seconds = time.monotonic() - start
    expect(judged < GUESSES or seconds > 60, f"{GUESSES} guesses on one connection at a time took {seconds:.0f} s")

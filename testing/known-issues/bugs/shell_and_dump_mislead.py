"""`dunlin sql` names a statement's own error and a table's own columns, and `pg_dump` gives one table's rows (SQ7)."""

import subprocess

from rig import expect


def shell(cluster, text):
    return cluster.command("sql", "--connect", cluster.address(0), "-c", text).stdout


def run(cluster, begin, other_table, form):
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY)", "CREATE SCHEMA risk", f"CREATE TABLE {other_table} (score INT)"
    )
    wrong = []
    if "42703" not in (said := shell(cluster, begin + "CREATE MATERIALIZED VIEW v AS SELECT amount FROM pay")):
        wrong.append(f"an unknown column gave `{said.strip()[:40]}`")
    if "score" in shell(cluster, r"\d pay"):
        wrong.append(rf"\d pay lists a column of {other_table}")
    words = f"pg_dump -h 127.0.0.1 -p {cluster.port} -U admin --format {form} --table public.pay dunlin"
    if (dump := subprocess.run(words.split(), capture_output=True)).returncode:
        wrong.append(dump.stderr.decode().splitlines()[0])
    expect(not wrong, "; ".join(wrong))


def test(cluster):
    run(cluster, "BEGIN; ", "risk.pay", "custom")


def test_control(cluster):
    run(cluster, "", "risk.scores", "plain")

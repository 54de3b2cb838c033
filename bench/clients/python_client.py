"""Times the Python client beside plain psycopg, in turns. It connects as psql does, and uses the table `timed`."""

import statistics
import time
from collections.abc import Callable
from decimal import Decimal

import dunlin
import psycopg

COLUMNS = ["id", "card", "amount", "note"]
TABLE = "CREATE TABLE timed (id BIGINT PRIMARY KEY, card INT, amount NUMERIC(12, 2), note TEXT)"
WRITE = "UPDATE timed SET card = card + 1 WHERE id = %s"


def millis(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return 1000 * (time.perf_counter() - start)


def compare(task: str, turns: int, ours: Callable[[], object], plain: Callable[[], object]) -> None:
    times = [(millis(ours), millis(plain)) for _ in range(turns)]
    medians = [statistics.median(side) for side in zip(*times, strict=True)]
    print(f"{task:32} {medians[0]:9.2f} {medians[1]:9.2f}", flush=True)


def measure(db: dunlin.Client, plain: psycopg.Connection[dunlin.Row], count: int, turns: int) -> None:
    rows = [(n, n % 977, Decimal(n) / 100, f"note {n}") for n in range(count)]

    def empty() -> None:
        plain.execute("DROP TABLE IF EXISTS timed")
        plain.execute(TABLE)

    def insert() -> None:
        empty()
        db.insert("timed", COLUMNS, rows)

    def copy() -> None:
        empty()
        with plain.cursor().copy("COPY timed FROM STDIN") as stream:
            for row in rows:
                stream.write_row(row)

    def follow() -> None:
        assert len(next(db.follow("timed")).rows) == count

    def subscribe() -> None:
        with psycopg.connect(autocommit=True) as connection:
            kept = {}
            for row in connection.cursor().stream("SUBSCRIBE timed"):
                if row[2] == "progress":
                    break
                kept[row[3]] = row[3:]
        assert len(kept) == count

    compare(f"create, and load {count} rows", turns, insert, copy)
    compare(f"copy {count} rows", turns, follow, subscribe)
    compare(
        f"read {count} rows", turns, lambda: db.read("TABLE timed"), lambda: plain.execute("TABLE timed").fetchall()
    )
    look = "SELECT * FROM timed WHERE id = %s"
    compare("look up one", 300, lambda: db.lookup("timed", id=7), lambda: plain.execute(look, [7]).fetchone())
    compare("write one", 100, lambda: db.write(WRITE, [7]), lambda: plain.execute(WRITE, [7]))
    plain.execute("DROP TABLE timed")


def main() -> None:
    print(f"{'median, in ms':32} {'client':>9} {'psycopg':>9}")
    with dunlin.Client() as db, psycopg.connect(autocommit=True) as plain:
        measure(db, plain, 10, 21)
        measure(db, plain, 500_000, 3)


if __name__ == "__main__":
    main()

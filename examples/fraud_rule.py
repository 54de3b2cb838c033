"""Raises an alert for each card that spends over 1,000 in ten minutes, and withdraws it if a correction clears it.

It needs psycopg 3, and connects as psql does: by PGHOST, PGPORT, PGUSER and the like.
"""

from typing import Any

import psycopg

RULE = """
CREATE MATERIALIZED VIEW IF NOT EXISTS big_spenders AS
  SELECT card, date_bin('10 minutes', at, TIMESTAMPTZ '2000-01-01') AS since, sum(amount) AS spent
  FROM payments
  GROUP BY 1, 2
  HAVING sum(amount) > 1000
"""

WORDS = {"insert": "alert", "replace": "revised", "delete": "withdrawn"}


def show(change: tuple[Any, ...]) -> None:
    version, _query_version, op, card, since, spent = change
    if op in WORDS:
        print(f"{WORDS[op]}: card {card} spent {spent} from {since:%H:%M} (version {version})", flush=True)


def main() -> None:
    with psycopg.connect(autocommit=True) as connection:
        connection.execute(RULE)
        for change in connection.cursor().stream("SUBSCRIBE big_spenders"):
            show(change)


if __name__ == "__main__":
    try:
        main()
    except KeyboardInterrupt:
        pass

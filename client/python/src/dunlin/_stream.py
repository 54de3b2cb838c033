"""Turns a subscription's rows into whole versions, and resumes it on another node when its own fails."""

from collections.abc import Callable, Generator, Sequence
from contextlib import closing
from dataclasses import dataclass
from typing import Any, NamedTuple

import psycopg
from psycopg import pq, sql

from dunlin._link import Link
from dunlin._nodes import Nodes, Patience, is_passing

Row = tuple[Any, ...]
Cells = tuple[bytes | None, ...]

FIRST_COLUMN = 4
"""After `_version`, `_query_version`, `_op` and `_cause`."""

SILENCE_SECONDS = 4.0
"""A node reports progress every 1 to 3 s."""


class Event(NamedTuple):
    op: str
    cause: str
    row: Row
    cells: Cells
    """The row as it was sent. Unlike Python's values, these are equal only if the row is the same."""


@dataclass(frozen=True)
class Version:
    """All changes since the version before, or the whole relation if it is a snapshot."""

    number: int
    query_version: int
    is_snapshot: bool
    columns: tuple[str, ...]
    types: tuple[tuple[int, int], ...]
    """Each column's OID and modifier."""
    events: list[Event]


def versions(
    nodes: Nodes, deadline: float, statement: Callable[[sql.Composable], sql.Composed], after: int | None
) -> Generator[Version, None, None]:
    """`statement` gives the SUBSCRIBE with an AFTER clause, which may be empty."""
    patience = None
    while True:
        link = None
        try:
            link = nodes.connect(SILENCE_SECONDS)
            clause = sql.SQL("") if after is None else sql.SQL("AFTER {}").format(after)
            with closing(_read(link, statement(clause), is_snapshot=after is None)) as stream:
                for version in stream:
                    after, patience = version.number, None
                    yield version
        except psycopg.Error as error:
            patience = patience or Patience(deadline)
            if not is_passing(error) or not patience.wait():
                raise
            if link:
                nodes.blame(link.settings)
        finally:
            if link:
                link.close()


def _read(link: Link, statement: sql.Composed, is_snapshot: bool) -> Generator[Version, None, None]:
    cursor = link.connection.cursor(binary=True)
    rows = cursor.stream(statement)
    events: list[Event] = []
    places: Sequence[int] = ()
    link.is_waiting = True
    try:
        for row in rows:
            link.heard += 1
            sent = cursor.pgresult
            assert sent is not None
            places = places or range(FIRST_COLUMN, len(row))
            if row[2] != "progress":
                cells = tuple([sent.get_value(0, place) for place in places])
                events.append(Event(row[2], row[3], row[FIRST_COLUMN:], cells))
                continue
            link.is_waiting = False
            yield Version(row[0], row[1], is_snapshot, _names(cursor), _types(sent, places), events)
            events, is_snapshot = [], False
            link.is_waiting = link.has_pulse = True
    finally:
        # Otherwise psycopg would send a cancel request, and wait for it.
        link.close()


def _names(cursor: psycopg.Cursor[Row]) -> tuple[str, ...]:
    return tuple(column.name for column in (cursor.description or [])[FIRST_COLUMN:])


def _types(result: pq.abc.PGresult, places: Sequence[int]) -> tuple[tuple[int, int], ...]:
    return tuple((result.ftype(place), result.fmod(place)) for place in places)

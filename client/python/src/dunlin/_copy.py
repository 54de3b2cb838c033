"""Keeps an exact copy of a relation from its versions, and tells what each one changes."""

import hashlib
from collections import Counter
from collections.abc import Callable, Generator, MutableMapping
from contextlib import closing
from dataclasses import dataclass
from typing import Any, NamedTuple

import psycopg

from dunlin._stream import Cells, Event, Row, Version

NEEDS_SNAPSHOT = ("42804", "42P01", "55000", "72000")


class Failed(tuple[Any, ...]):
    """A row that the view cannot compute. Its failed cells are None."""


class Change(NamedTuple):
    key: str
    """Names the row in the copy, and has no other meaning."""
    before: Row | None
    after: Row | None
    cause: str


@dataclass(frozen=True)
class Update:
    version: int
    position: str
    """With the rows, all that a later program needs to go on from here."""
    columns: tuple[str, ...]
    changes: list[Change]
    rows: MutableMapping[str, Row]
    """The copy itself, which is exact at this version until the next update is asked for."""


def follow(
    subscribe: Callable[[int | None], Generator[Version, None, None]],
    read_key: Callable[[], str | None],
    subject: str,
    position: str | None,
    rows: MutableMapping[str, Row],
) -> Generator[Update, None, None]:
    after, shape = None, ""
    if position is not None:
        number, _, shape = position.partition(":")
        after = int(number)
    while True:
        key, copy = read_key(), None
        try:
            with closing(subscribe(after)) as versions:
                for version in versions:
                    # A replace may have given the view another key since it was read.
                    if copy is None and key != read_key():
                        break
                    new_shape = _digest(subject, key, version.columns, version.types)
                    if not version.is_snapshot and new_shape != shape:
                        break
                    copy = copy or _Copy(rows, _places(key, version.columns))
                    changes = copy.replace(version.events) if version.is_snapshot else copy.apply(version.events)
                    after, shape = version.number, new_shape
                    yield Update(after, f"{after}:{shape}", version.columns, changes, rows)
        except psycopg.Error as error:
            if after is None or error.sqlstate not in NEEDS_SNAPSHOT:
                raise
        after = None


def _digest(*shape: object) -> str:
    """Changes that are resumed fit a copy only if its rows are of the same relation, columns and key."""
    return hashlib.sha256(repr(shape).encode()).hexdigest()[:16]


def _places(key: str | None, columns: tuple[str, ...]) -> list[int] | None:
    """`key` lists names with commas, and without quotes."""
    if key is None:
        return None
    places = [place for place, name in enumerate(columns) if f", {name}, " in f", {key}, "]
    if len(", ".join(columns[place] for place in places)) != len(key):
        raise psycopg.NotSupportedError(f"the key ({key}) is ambiguous: rename the columns that have a comma")
    return places


class _Copy:
    """A row with no key, and an error that stands alone, is named by all its cells and a count."""

    def __init__(self, rows: MutableMapping[str, Row], key: list[int] | None) -> None:
        self._rows, self._key = rows, key
        self._counts = Counter(name.rpartition("#")[0] for name in rows if name[-1].isdigit())

    def apply(self, events: list[Event]) -> list[Change]:
        changes = []
        for op, cause, row, cells in events:
            name = self._name(op, cells)
            if op in ("delete", "expire", "clear"):
                changes.append(Change(name, self._rows.pop(name), None, cause))
            else:
                after = Failed(row) if op == "error" else row
                changes.append(Change(name, self._rows.get(name), after, cause))
                self._rows[name] = after
        return changes

    def replace(self, snapshot: list[Event]) -> list[Change]:
        new: dict[str, Row] = {}
        fresh = _Copy(new, self._key)
        changes = fresh.apply(snapshot)
        self._counts = fresh._counts
        old = self._rows
        if old:
            changes = [Change(name, old.pop(name), None, "snapshot") for name in list(old) if name not in new]
            changes += [
                Change(name, old.get(name), row, "snapshot") for name, row in new.items() if _differ(old.get(name), row)
            ]
        old.update(new)
        return changes

    def _name(self, op: str, cells: Cells) -> str:
        is_error = op in ("error", "clear")
        if self._key is not None:
            key = [cells[place] for place in self._key]
            if not (is_error and None in key):
                return repr(key)
        name = f"{'!' if is_error else ''}{cells}"
        count = self._counts[name]
        if op in ("insert", "error"):
            self._counts[name] = count = count + 1
        elif count == 1:
            del self._counts[name]
        else:
            self._counts[name] = count - 1
        return f"{name}#{count}"


def _differ(old: Row | None, new: Row) -> bool:
    """NaN is not equal to itself, but looks the same."""
    return isinstance(old, Failed) != isinstance(new, Failed) or (old != new and repr(old) != repr(new))

"""Statements that are tried on one node after another until they have an answer."""

import itertools
import os
import uuid
from collections.abc import Callable, Generator, Iterable, MutableMapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, Self, TypeVar

import psycopg
from psycopg import sql
from psycopg.abc import Params

from dunlin import _copy, _stream
from dunlin._link import Link
from dunlin._nodes import Nodes, Patience, is_in_doubt, is_passing
from dunlin._stream import Row

T = TypeVar("T")
Connection = psycopg.Connection[Row]
Name = str | tuple[str, str]
"""A relation's exact name, with no quotes, or its schema and name."""
Query = str | sql.Composed

SILENCE_SECONDS = 1.0

RELATION = """
SELECT CASE nspname WHEN 'public' THEN relname::text ELSE nspname || '.' || relname END,
       (SELECT string_agg(attname, ', ' ORDER BY attnum) FROM pg_index, pg_attribute
        WHERE indrelid = c.oid AND indisprimary AND attrelid = c.oid AND attnum = ANY (indkey))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = %s::regclass
"""
VIEW_KEY = "SELECT key FROM dunlin.queries WHERE name = %s ORDER BY query_version LIMIT 1"


@dataclass(frozen=True)
class Saved:
    count: int
    rows: list[Row]
    """Those of its RETURNING."""


class Client:
    """Connects as psql does. List several nodes in `host` and `port`, or in PGHOST and PGPORT.

    It is thread-safe. A call is tried for `deadline` seconds, as is a subscription that has broken.
    """

    def __init__(self, conninfo: str = "", *, deadline: float = 60, **settings: Any) -> None:
        self._process = os.getpid()
        self._idle: list[Link] = []
        self._nodes, self._deadline = Nodes(conninfo, settings), deadline
        self._producer, self._sequence = f"py-{uuid.uuid4().hex}", itertools.count(1)
        self._idle.append(self._nodes.connect(SILENCE_SECONDS))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections. A subscription has its own, which closes with it."""
        with suppress(IndexError):
            while os.getpid() == self._process:
                self._idle.pop().close()

    def __del__(self) -> None:
        self.close()

    def read(self, query: Query, params: Params | None = None) -> list[Row]:
        """Runs a query that changes nothing."""
        return self._call(lambda connection: connection.execute(query, params).fetchall())

    def lookup(self, relation: Name, /, **key: object) -> dict[str, Any] | None:
        """The one row that has these values, by the names of its columns."""
        matches = sql.SQL(" AND ").join(sql.SQL("{} = %s").format(_escaped(name)) for name in key)
        query = sql.SQL("SELECT * FROM {} WHERE {}").format(_escaped(relation), matches)

        def look(connection: Connection) -> list[dict[str, Any]]:
            cursor = connection.cursor(row_factory=psycopg.rows.dict_row)
            return cursor.execute(query, list(key.values()), prepare=True).fetchmany(2)

        rows = self._call(look)
        if len(rows) > 1:
            raise psycopg.errors.CardinalityViolation(f"several rows match, so ({', '.join(key)}) is not a key")
        return rows[0] if rows else None

    def write(self, statement: Query, params: Params | None = None, *, key: str | None = None) -> Saved:
        """Runs one write, which counts once. To repeat it after this program has died, give it your own `key`."""

        def run(connection: Connection, set_key: sql.Composed) -> Saved:
            # One request, so that no pooler can part the key from its write.
            with connection.pipeline():
                connection.execute(set_key, prepare=False)
                result = connection.execute(statement, params)
            return Saved(result.rowcount, result.fetchall() if result.description else [])

        return self._write(run, key)

    def insert(self, table: Name, columns: Sequence[str], rows: Iterable[Row], *, key: str | None = None) -> None:
        """Adds many rows by COPY, all or none, and once."""
        kept = list(rows)
        names = sql.SQL(", ").join(map(sql.Identifier, columns))
        statement = sql.SQL("COPY {} ({}) FROM STDIN").format(_identifier(table), names)

        def run(connection: Connection) -> None:
            with connection.cursor().copy(statement) as copy:
                for row in kept:
                    copy.write_row(row)

        self.transact(run, key=key)

    def transact(self, work: Callable[[Connection], T], *, key: str | None = None) -> T:
        """Runs `work` in a transaction, which counts once. It may be called again, so it must have no other effect."""

        def run(connection: Connection, set_key: sql.Composed) -> T:
            with connection.transaction():
                connection.execute(set_key, prepare=False)
                return work(connection)

        return self._write(run, key)

    def subscribe(
        self, relation: Name, *, where: dict[str, object] | None = None, after: int | None = None
    ) -> Generator[_stream.Version, None, None]:
        """Gives each version once and in order, from a snapshot or after a version. It keeps no rows."""
        return _stream.versions(self._nodes, self._deadline, partial(_subscription, relation, where), after)

    def follow(
        self,
        relation: Name,
        *,
        where: dict[str, object] | None = None,
        position: str | None = None,
        rows: MutableMapping[str, Row] | None = None,
    ) -> Generator[_copy.Update, None, None]:
        """Keeps an exact copy in `rows`, and tells each change. If it needs a new snapshot, it tells the difference."""
        if position is not None and rows is None:
            raise ValueError("a position needs the rows that the copy had there")
        return _copy.follow(
            lambda after: self.subscribe(relation, where=where, after=after),
            partial(self._key_of, relation),
            _subscription(relation, where, sql.SQL("")).as_string(),
            position,
            {} if rows is None else rows,
        )

    def _key_of(self, relation: Name) -> str | None:
        [(name, primary_key)] = self.read(RELATION, [_identifier(relation).as_string()])
        key: str | None = (self.read(VIEW_KEY, [name]) or [(primary_key,)])[0][0]
        return key

    def _write(self, run: Callable[[Connection, sql.Composed], T], key: str | None) -> T:
        key = key or f"{self._producer}:{next(self._sequence)}"
        doubts = []

        def attempt(connection: Connection) -> T:
            try:
                return run(connection, sql.SQL("SET write_id = {}").format(key))
            except psycopg.Error as error:
                doubts.append(is_in_doubt(error))
                raise

        try:
            return self._call(attempt)
        except psycopg.Error as error:
            if any(doubts):
                message = f"the write may or may not be saved, and its key is {key}: {error}"
                raise psycopg.errors.StatementCompletionUnknown(message) from error
            if is_in_doubt(error):
                raise psycopg.errors.CannotConnectNow(f"the write was not saved: {error}") from error
            raise

    def _call(self, work: Callable[[Connection], T]) -> T:
        if os.getpid() != self._process:
            raise psycopg.InterfaceError("a client cannot be used after a fork: make one in each process")
        patience = Patience(self._deadline)
        while True:
            link = None
            try:
                link = self._take()
                return self._use(link, work)
            except psycopg.Error as error:
                # On a used connection, 0A000 may only mean that a prepared statement's columns have changed.
                is_stale = error.sqlstate == "0A000" and link is not None and link.heard > 1
                if not (is_stale or is_passing(error)):
                    raise
                if link and not (error.sqlstate or "").startswith(("0A", "40001", "40P")):
                    self._nodes.blame(link.settings)
                    self.close()
                if not patience.wait():
                    raise

    def _take(self) -> Link:
        try:
            return self._idle.pop()
        except IndexError:
            return self._nodes.connect(SILENCE_SECONDS)

    def _use(self, link: Link, work: Callable[[Connection], T]) -> T:
        link.heard += 1
        link.is_waiting, is_sound = True, False
        try:
            result, is_sound = work(link.connection), True
            return result
        except psycopg.Error as error:
            is_sound = (error.sqlstate or "")[:2] in ("22", "23", "40", "42") and error.sqlstate != "40003"
            raise
        finally:
            link.is_waiting = False
            if is_sound:
                self._idle.append(link)
            else:
                link.close()


def _subscription(relation: Name, where: dict[str, object] | None, after: sql.Composable) -> sql.Composed:
    matches = [sql.SQL("{} = {}").format(sql.Identifier(name), value) for name, value in (where or {}).items()]
    condition = sql.SQL("WHERE ") + sql.SQL(" AND ").join(matches) if matches else sql.SQL("")
    return sql.SQL("SUBSCRIBE {} {} {} WITH (cause)").format(_identifier(relation), condition, after)


def _identifier(name: Name) -> sql.Identifier:
    return sql.Identifier(name) if isinstance(name, str) else sql.Identifier(*name)


def _escaped(name: Name) -> sql.SQL:
    """For a statement with parameters, where a percent sign would begin one."""
    return sql.SQL(_identifier(name).as_string().replace("%", "%%"))

"""Connects dbt's threads to a cluster."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import psycopg
from dbt_common.exceptions import DbtDatabaseError

from dbt.adapters.contracts.connection import AdapterResponse, Connection, ConnectionState, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql import SQLConnectionManager


@dataclass
class DunlinCredentials(Credentials):
    """What a profile leaves out comes from libpq's environment variables, such as PGPASSWORD."""

    database: str = "dunlin"
    schema: str = "public"
    host: str | None = None
    port: int = 6432
    user: str | None = None
    password: str | None = None
    sslmode: str | None = None
    sslrootcert: str | None = None
    connect_timeout: int = 10

    _ALIASES = {"dbname": "database", "pass": "password"}

    @property
    def type(self) -> str:
        return "dunlin"

    @property
    def unique_field(self) -> str:
        return self.host or ""

    def _connection_keys(self) -> tuple[str, ...]:
        """Those that `dbt debug` may print."""
        return ("host", "port", "user", "database", "schema", "sslmode", "sslrootcert")


class DunlinConnectionManager(SQLConnectionManager):
    TYPE = "dunlin"

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        if connection.state == ConnectionState.OPEN:
            return connection
        profile = connection.credentials

        def connect() -> psycopg.Connection[Any]:
            # dbt sends BEGIN itself. A seed may have more values than a statement may have parameters.
            return psycopg.connect(
                host=profile.host,
                port=profile.port,
                user=profile.user,
                password=profile.password,
                dbname=profile.database,
                sslmode=profile.sslmode,
                sslrootcert=profile.sslrootcert,
                connect_timeout=profile.connect_timeout,
                application_name="dbt",
                autocommit=True,
                cursor_factory=psycopg.ClientCursor,
            )

        return cls.retry_connection(
            connection, connect, AdapterLogger("Dunlin"), retryable_exceptions=[psycopg.OperationalError]
        )

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except psycopg.Error as error:
            self.rollback_if_open()
            state = f" (SQLSTATE {error.sqlstate})" if error.sqlstate else ""
            raise DbtDatabaseError(str(error).strip() + state) from error

    def cancel(self, connection: Connection) -> None:
        connection.handle.cancel_safe()

    @classmethod
    def get_response(cls, cursor: psycopg.Cursor[Any]) -> AdapterResponse:
        tag = cursor.statusmessage or ""
        return AdapterResponse(_message=tag, code=tag.rstrip("0123456789 "), rows_affected=cursor.rowcount)

    @classmethod
    def data_type_code_to_name(cls, type_code: int) -> str:
        known = psycopg.postgres.types.get(type_code)
        if known is None:
            return f"type {type_code}"
        return known.regtype + ("[]" if type_code == known.array_oid else "")

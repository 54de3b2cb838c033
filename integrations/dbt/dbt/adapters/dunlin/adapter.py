"""What the macros need to know of the cluster, beyond what SQL tells them."""

from dataclasses import dataclass, field

from psycopg import errors, pq

from dbt.adapters.base import BaseRelation, available
from dbt.adapters.contracts.relation import Policy
from dbt.adapters.dunlin.connections import DunlinConnectionManager
from dbt.adapters.sql import SQLAdapter


@dataclass(frozen=True, eq=False, repr=False)
class DunlinRelation(BaseRelation):
    """Every database name means the same, so none is written."""

    include_policy: Policy = field(default_factory=lambda: Policy(database=False))


class DunlinAdapter(SQLAdapter):
    Relation = DunlinRelation
    ConnectionManager = DunlinConnectionManager

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    @classmethod
    def quote(cls, identifier: str) -> str:
        return '"' + identifier.replace('"', '""') + '"'

    @available.parse_list
    def describe(self, query: str) -> list[tuple[bytes | None, int, int]]:
        """The name, type and type modifier of each column of a query, which is not run."""
        wire = self.connections.get_thread_connection().handle.pgconn
        with self.connections.exception_handler(query):
            result = wire.prepare(b"", query.encode())
            if result.status == pq.ExecStatus.COMMAND_OK:
                result = wire.describe_prepared(b"")
            if result.status != pq.ExecStatus.COMMAND_OK:
                raise errors.error_from_result(result)
        return [(result.fname(c), result.ftype(c), result.fmod(c)) for c in range(result.nfields)]

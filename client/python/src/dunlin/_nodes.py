"""Chooses the node for each new connection, and says which failures another try may cure."""

import random
import time
from typing import Any

import psycopg
from psycopg.conninfo import conninfo_attempts, conninfo_to_dict

from dunlin._link import Link

# Keep-alives notice a connection that the network has dropped while its node is well.
DEFAULTS = {"connect_timeout": 2, "keepalives_idle": 5, "keepalives_interval": 1, "keepalives_count": 5}


def is_in_doubt(error: psycopg.Error) -> bool:
    """Whether a write that failed so may have been saved."""
    return error.sqlstate == "40003" or (error.sqlstate is None and isinstance(error, psycopg.OperationalError))


def is_passing(error: psycopg.Error) -> bool:
    code = error.sqlstate or ""
    return is_in_doubt(error) or code.startswith("53") or code in ("40001", "40P01", "57P03")


class Patience:
    """The pauses between the tries of one call, until its deadline."""

    def __init__(self, seconds: float) -> None:
        self._end, self._pause = time.monotonic() + seconds, 0.01

    def wait(self) -> bool:
        """False if the time is up."""
        if time.monotonic() >= self._end:
            return False
        time.sleep(random.uniform(self._pause / 2, self._pause))
        self._pause = min(2 * self._pause, 0.5)
        return True


class Nodes:
    def __init__(self, conninfo: str, settings: dict[str, Any]) -> None:
        self._settings = {**DEFAULTS, **conninfo_to_dict(conninfo, **settings)}
        self._failed_at: dict[tuple[object, ...], float] = {}

    def connect(self, silence: float) -> Link:
        """To the first node that answers. Those that have failed come last, the latest of them at the very end."""
        failures = []
        for node in sorted(conninfo_attempts(self._settings), key=lambda n: self._failed_at.get(_address(n), 0)):
            try:
                return Link(node, silence)
            except psycopg.OperationalError as error:
                self.blame(node)
                failures.append(str(error))
        raise psycopg.OperationalError("\n".join(failures))

    def blame(self, node: dict[str, Any]) -> None:
        self._failed_at[_address(node)] = time.monotonic()


def _address(node: dict[str, Any]) -> tuple[object, ...]:
    return node.get("host"), node.get("hostaddr"), node.get("port")

"""One connection to one node, and the watchdog that cuts it when the node stops answering."""

import socket
import threading
import time
from contextlib import suppress
from typing import Any

import psycopg

TICK_SECONDS = 0.25


class Link:
    """While `is_waiting`, the caller adds to `heard` at each sign of life."""

    def __init__(self, settings: dict[str, Any], silence: float) -> None:
        self.settings, self.silence = settings, silence
        self.connection = psycopg.connect(**settings, autocommit=True)
        self.heard = 0
        self.is_waiting = False
        self.has_pulse = False
        """Whether a node that is well would never be silent for so long. If not, the node is asked how it is."""
        self._socket = socket.socket(fileno=socket.dup(self.connection.fileno()))
        self._closed = threading.Event()
        threading.Thread(target=self._watch, name="dunlin-watchdog", daemon=True).start()

    def _cut(self) -> None:
        """Makes any wait on the connection fail. A cancel request would itself wait for a frozen node."""
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._closed.set()
        self.connection.close()
        self._socket.close()

    def _watch(self) -> None:
        heard, since = self.heard, time.monotonic()
        while not self._closed.wait(TICK_SECONDS):
            if self.is_waiting and self.heard == heard:
                if time.monotonic() - since < self.silence:
                    continue
                if (self.has_pulse or not self._node_answers()) and self.is_waiting and self.heard == heard:
                    self._cut()
            heard, since = self.heard, time.monotonic()

    def _node_answers(self) -> bool:
        try:
            psycopg.connect(**self.settings).close()
        except psycopg.errors.ConnectionTimeout:
            return False
        except psycopg.OperationalError:
            # A refusal is an answer too. If the process has gone, the link breaks by itself.
            pass
        return True

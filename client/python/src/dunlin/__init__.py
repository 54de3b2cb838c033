"""Follows Dunlin's views and writes to its tables, through failures of its nodes."""

from dunlin._client import Client, Saved
from dunlin._copy import Change, Failed, Update
from dunlin._stream import Event, Row, Version

__all__ = ["Change", "Client", "Event", "Failed", "Row", "Saved", "Update", "Version"]

"""A named CREATE TABLE AS must work alone, also if its client waits for the answer before it sends the Sync."""

import socket
import struct

from rig import expect


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def answer(stream, *kinds):
    """The first message of one of these kinds."""
    while True:
        kind, length = struct.unpack("!ci", stream.read(5))
        body = stream.read(length - 4)
        if kind in kinds:
            return kind, body


def test(cluster):
    cluster.found()
    with socket.create_connection(("127.0.0.1", cluster.port), 60) as link, link.makefile("rb") as stream:
        link.sendall(message(b"", struct.pack("!i", 3 << 16) + b"user\0admin\0\0"))
        answer(stream, b"Z")
        link.sendall(message(b"Q", b"SET write_id = 'job:1'\0"))
        answer(stream, b"Z")
        parse = message(b"P", b"\0CREATE TABLE t AS SELECT 1 AS i\0" + bytes(2))
        link.sendall(parse + message(b"B", bytes(8)) + message(b"E", bytes(5)) + message(b"H"))
        kind, body = answer(stream, b"C", b"E")
    expect(b"C0A000" not in body, "it gives 0A000")
    assert kind == b"C"

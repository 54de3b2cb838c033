"""A broker advertises a port on which a web server answers. CREATE SOURCE must fail, and no node may stop."""

import struct
import time

from rig.servers import serve

API_VERSIONS, METADATA, UNSUPPORTED_VERSION = 18, 3, 35


def text(value):
    return struct.pack("!h", len(value)) + value.encode()


def web_server(link):
    link.recv(4096)
    link.sendall(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n")
    time.sleep(5)


def broker(link, advertised):
    """It knows only ApiVersions and Metadata."""
    stream = link.makefile("rb")
    while length := stream.read(4):
        kind, version, number = struct.unpack_from("!hhi", stream.read(int.from_bytes(length)))
        if kind == API_VERSIONS:
            body = struct.pack("!hi6h", UNSUPPORTED_VERSION if version else 0, 2, API_VERSIONS, 0, 0, METADATA, 7, 7)
        else:  # one broker with no rack, the cluster's id, its controller, and no topics
            body = struct.pack("!iii", 0, 1, 1) + text("127.0.0.1") + struct.pack("!ih", advertised, -1)
            body += text("cluster") + struct.pack("!ii", 1, 0)
        link.sendall(struct.pack("!ii", 4 + len(body), number) + body)


def test(cluster):
    serve(cluster, 5, lambda link: broker(link, cluster.port + 6))
    serve(cluster, 6, web_server)
    cluster.found(heap="1g")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    assert cluster.ask(f"CREATE SOURCE s INTO t WITH (brokers = '{cluster.address(5)}', topic = 't')", seconds=90).error
    cluster.expect_all_live("CREATE SOURCE")

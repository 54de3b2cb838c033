"""On nodes without epoll, as on macOS, a cut-off client's write must not land after over 30 s either."""

from fixed.test_departed_clients_write_lands_late import run


def test(cluster):
    cluster.wrappers = {node: ["env", "JAVA_TOOL_OPTIONS=-Dio.netty.transport.noNative=true"] for node in range(3)}
    run(cluster, is_answer_under_way=True)


def test_control(cluster):
    run(cluster, is_answer_under_way=True)

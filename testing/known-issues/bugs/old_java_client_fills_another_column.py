"""The cluster goes back to copies of its folders. A Java client's value for a lost column must not go to a newer one."""

import signal

from rig import expect
from rig.disks import back_up, put_back
from scenes.java_client import launch_released

PROGRAM = """
import dev.dunlin.client.*;

void main(String[] addresses) throws Exception {
  TableWriter cards = DunlinClient.connect(List.of(addresses)).table("cards");
  for (String line; (line = IO.readln()) != null; ) {
    try {
      cards.upsert(1, line).get(60, TimeUnit.SECONDS);
      IO.println("saved");
    } catch (Exception error) {
      IO.println(error.toString().replace('\\n', ' '));
    }
  }
}
"""
NODES = 0, 1, 2


def run(cluster, release):
    cluster.found()
    cluster.must("CREATE TABLE cards (id INT PRIMARY KEY)")
    cluster.kill(*NODES, how=signal.SIGTERM)
    back_up(cluster, *NODES)
    cluster.start(*NODES)
    cluster.await_whole()
    cluster.must("ALTER TABLE cards ADD note TEXT")
    client = launch_released(cluster, release, PROGRAM, cluster.address(0))

    def write(note):
        print(note, file=client.stdin, flush=True)
        return client.stdout.readline().strip()

    assert write("a note") == "saved"
    cluster.kill(*NODES, how=signal.SIGTERM)
    put_back(cluster, *NODES)
    for node in NODES:
        assert not cluster.command("accept-copy", "--dir", cluster.data(node)).returncode
    cluster.start(*NODES)
    cluster.await_whole()
    cluster.must("ALTER TABLE cards ADD holder TEXT")
    outcome, holders = write("another note"), cluster.must("SELECT holder FROM cards")
    expect(not holders, f"the write of a note gave `{outcome}`, and the holders are {holders}")


def test(cluster):
    run(cluster, "89464723")


def test_control(cluster):
    run(cluster, "5074c773")

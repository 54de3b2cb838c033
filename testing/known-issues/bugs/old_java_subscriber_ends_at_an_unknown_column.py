"""A column comes and goes while a Java subscriber of 5074c773 is cut off. It never knew that one, and must go on."""

from rig import expect
from scenes.java_client import Link, launch_released

PROGRAM = """
import dev.dunlin.client.*;

void main(String[] addresses) throws Exception {
  ClientOptions options = ClientOptions.DEFAULT.withLearnsMembers(false);
  Subscriber cards = DunlinClient.connect(List.of(addresses), options).subscribe("cards");
  try {
    while (true) {
      if (cards.poll(Duration.ofSeconds(1)).filter(changes -> changes.rows().size() > 0).isPresent()) {
        IO.println("a row");
      }
    }
  } catch (dev.dunlin.core.SqlException error) {
    IO.println(error.state() + " " + error.getMessage());
  }
}
"""


def run(cluster, *changes):
    cluster.found()
    cluster.must("CREATE TABLE cards (id INT PRIMARY KEY)", "INSERT INTO cards VALUES (1)")
    link = Link(cluster, 0)
    client = launch_released(cluster, "5074c773", PROGRAM, link.address)
    assert client.stdout.readline() == "a row\n"
    link.cut()
    cluster.must(*changes)
    link.mend()
    cluster.must("INSERT INTO cards VALUES (2)")
    outcome = client.stdout.readline().strip()
    expect(not outcome.startswith("42804"), f"the subscription ended with {outcome}")
    assert outcome == "a row"


def test(cluster):
    run(cluster, "ALTER TABLE cards ADD note TEXT", "ALTER TABLE cards DROP note")


def test_control(cluster):
    run(cluster, "ALTER TABLE cards ADD note TEXT")

"""A row of a TableWriter that breaks a CHECK must not fail the rows that were gathered with it."""

from rig import expect
from rig.jvm import run_program

PROGRAM = """
import dev.dunlin.client.*;

void main(String[] address) throws Exception {
  try (var client = DunlinClient.connect(List.of(address), ClientOptions.DEFAULT.withLinger(Duration.ofSeconds(2)))) {
    TableWriter writer = client.table("t");
    var good = writer.upsert(1, 1);
    CompletableFuture.supplyAsync(() -> writer.upsert(2, -1)).exceptionally(_ -> null).get();
    IO.println(good.handle((_, error) -> error == null ? "saved" : error.getMessage()).get());
  }
}
"""


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n >= 0))")
    outcome = run_program(cluster, PROGRAM, cluster.address(0))
    expect("check constraint" not in outcome, f"the good row failed: {outcome}")
    assert outcome == "saved"

"""A row that breaks a CHECK must harm no other row, and a new call of table() must know an added column."""

import pytest
from rig import expect
from rig.jvm import run_program

PROGRAM = """
import dev.dunlin.client.*;
import java.sql.DriverManager;

void main(String[] given) throws Exception {
  var options = ClientOptions.DEFAULT.withLinger(Duration.ofMillis(200));
  try (var client = DunlinClient.connect(List.of(given[0]), options)) {
    TableWriter writer = client.table("t");
    var good = writer.upsert(1, 1);
    if (given[1].equals("check")) {
      CompletableFuture.supplyAsync(() -> writer.upsert(2, -1)).exceptionally(_ -> null).get();
    } else {
      good.get();
      DriverManager.getConnection("jdbc:postgresql://" + given[0] + "/dunlin?user=admin")
          .createStatement()
          .execute("ALTER TABLE t ADD COLUMN note TEXT");
      good = CompletableFuture.completedFuture(client.table("t")).thenCompose(again -> again.upsert(3, 3, "x"));
    }
    IO.println(good.handle((_, error) -> error == null ? "saved" : error.getMessage()).get());
  }
}
"""


@pytest.mark.parametrize("case", ["check", "added_column"])
def test(cluster, case):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n >= 0))")
    outcome = run_program(cluster, PROGRAM, cluster.address(0), case)
    expect(outcome == "saved", f"a good row failed: {outcome}")

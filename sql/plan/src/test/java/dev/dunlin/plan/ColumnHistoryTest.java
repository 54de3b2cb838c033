package dev.dunlin.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnHistoryTest {
  @Test
  void formerNamesAndDefaultsStayApartInOneStoredList() {
    ColumnHistory history =
        new ColumnHistory(
            List.of(new ColumnHistory.Former("null", 0)),
            List.of(new ColumnHistory.Former("null", 0), new ColumnHistory.Former("=new", 2)),
            3,
            4);
    WireWriter out = new WireWriter();
    history.write(out);
    assertThat(ColumnHistory.read(new WireReader(out.toBytes()))).isEqualTo(history);
  }
}

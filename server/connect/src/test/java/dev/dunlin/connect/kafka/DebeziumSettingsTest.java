package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DebeziumSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "column.exclude.list, public.pay.fee, true",
    "column.exclude.list, public.pay.memo, false",
    "column.include.list, public.pay.id, true",
    "column.truncate.to.4.chars, .*fee, true",
    "column.mask.with.3.chars, public.pay.fee, true",
    "snapshot.mode, no_data, true",
    "snapshot.select.statement.overrides, public.pay, true",
    "snapshot.select.statement.overrides, public.other, false",
    "snapshot.include.collection.list, public.other, true"
  })
  void aSettingThatLosesATablesRowsOrValuesIsFound(String name, String value, boolean loses) {
    DebeziumSettings settings = new DebeziumSettings(Map.of(name, value));
    boolean losesRows =
        settings.findings("", new UpstreamChecks.TableName("public", "pay")).stream()
            .anyMatch(finding -> finding.check().equals("snapshot"));
    assertThat(losesRows || settings.ofColumn("public.pay.fee").isPresent()).isEqualTo(loses);
  }

  @ParameterizedTest
  @CsvSource({
    "millis, -1, true",
    "millis, 3, false",
    "micros, 0, true",
    "'millis,at:micros', 6, false"
  })
  void aUnitMustBeThatOfTheDatabasesPrecision(String option, int precision, boolean isWrong) {
    Connector source =
        new Connector(1, Connector.Kind.SOURCE, "s", "t", Map.of(Option.TIMESTAMPS, option));
    assertThat(new TimeUnits(source).misfit("at", precision).isPresent()).isEqualTo(isWrong);
  }
}

package dev.dunlin.expr.value;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The abbreviation MSK, which is three hours east of Greenwich, but was four from 2011 to 2014. No
 * zone of Java's has these rules, since Moscow's own has summer time.
 */
final class MoscowStandardTime extends ZoneRulesProvider {
  private static final String ID = "MSK";

  private final ZoneRules rules;

  private MoscowStandardTime() {
    ZoneOffset three = ZoneOffset.ofHours(3);
    ZoneOffset four = ZoneOffset.ofHours(4);
    List<ZoneOffsetTransition> changes =
        List.of(
            ZoneOffsetTransition.of(LocalDateTime.of(2011, 3, 27, 2, 0), three, four),
            ZoneOffsetTransition.of(LocalDateTime.of(2014, 10, 26, 2, 0), four, three));
    rules = ZoneRules.of(three, three, changes, changes, List.of());
  }

  /** Makes the zone known to Java, and gives its id. */
  static String register() {
    if (!getAvailableZoneIds().contains(ID)) {
      registerProvider(new MoscowStandardTime());
    }
    return ID;
  }

  /** PostgreSQL gives a skipped time the offset that the abbreviation has once it is past. */
  static boolean readsGapsAsAfter(ZoneId zone) {
    return zone.getId().equals(ID) && !Meaning.FORMAT_6.applies();
  }

  @Override
  protected Set<String> provideZoneIds() {
    return Set.of(ID);
  }

  @Override
  protected ZoneRules provideRules(String id, boolean forCaching) {
    return rules;
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String id) {
    return new TreeMap<>(Map.of("1", rules));
  }
}

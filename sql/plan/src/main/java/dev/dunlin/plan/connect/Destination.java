package dev.dunlin.plan.connect;

import dev.dunlin.core.Lists;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;

/** Where a sink writes. */
public enum Destination {
  KAFKA,
  POSTGRESQL,
  WEBHOOK,
  /** A table of this cluster, with a row for each change. */
  HISTORY;

  /** It follows from the options that the sink was created with, so no ALTER changes it. */
  public static Destination of(Map<Option, String> options) {
    if (options.containsKey(Option.INTO)) {
      return HISTORY;
    }
    return options.containsKey(Option.URL)
        ? WEBHOOK
        : options.containsKey(Option.DATABASE) ? POSTGRESQL : KAFKA;
  }

  /** Those that a CREATE may give, or an ALTER. */
  public List<Option> offered(boolean creates) {
    List<Option> all =
        switch (this) {
          case KAFKA ->
              Lists.concat(
                  Option.offered(Connector.Kind.SINK, creates),
                  List.of(Option.KEY, Option.SNAPSHOT, Option.ACCEPT_GAP));
          case POSTGRESQL ->
              Lists.concat(
                  List.copyOf(EnumSet.range(Option.DATABASE, Option.DATABASE_TABLE)),
                  List.of(Option.KEY, Option.PAUSED));
          case WEBHOOK ->
              List.of(
                  Option.URL,
                  Option.AUTHORIZATION,
                  Option.SSL_CA,
                  Option.SNAPSHOT,
                  Option.PAUSED,
                  Option.ACCEPT_GAP);
          case HISTORY -> creates ? List.of(Option.RETENTION) : List.of(Option.PAUSED);
        };
    return all.stream()
        .filter(option ->
            creates
                ? option != Option.ACCEPT_GAP
                : option != Option.SNAPSHOT && option != Option.DATABASE_TABLE)
        .toList();
  }

  public List<Option> required() {
    return switch (this) {
      case KAFKA -> List.of(Option.BROKERS, Option.TOPIC);
      case POSTGRESQL -> List.of(Option.DATABASE, Option.DATABASE_TABLE);
      case WEBHOOK -> List.of(Option.URL);
      case HISTORY -> List.of(Option.INTO);
    };
  }
}

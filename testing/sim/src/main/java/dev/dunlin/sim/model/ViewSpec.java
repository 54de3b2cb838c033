package dev.dunlin.sim.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * One view of the workload. Its name says its shape, what it reads, and the wording that CREATE
 * gives it.
 */
public record ViewSpec(ViewShape shape, int k, String family) {
  public static final int VARIANTS = 3;

  /** The family whose tables are never dropped. */
  public static final String LASTING = "a";

  /** The view with this name. */
  public static ViewSpec named(String name) {
    int end = name.lastIndexOf('_');
    ViewShape shape = ViewShape.valueOf(name.substring(0, end - 1).toUpperCase(Locale.ROOT));
    return new ViewSpec(shape, name.charAt(end - 1) - '0', name.substring(end + 1));
  }

  public String name() {
    return shape.name().toLowerCase(Locale.ROOT) + k + "_" + family;
  }

  /** Views of this family and variant 0 stay, so that every run ends with some. */
  public boolean mayBeDropped() {
    return k != 0 || !family.equals(LASTING);
  }

  public Wording firstWording() {
    return new Wording(k, false);
  }

  /** The wording that has this text. */
  public Wording wordingOf(String sql) {
    return Wording.ALL.stream()
        .filter(wording -> select(wording).equals(sql))
        .findFirst()
        .orElseThrow();
  }

  public String select(Wording wording) {
    String sql = shape.template().replace("{k}", Integer.toString(wording.k()));
    for (TableShape table : TableShape.values()) {
      sql = sql.replace(placeholder(table), table.nameIn(family));
    }
    for (ViewSpec view : viewsRead()) {
      sql = sql.replace(placeholder(view.shape), view.name());
    }
    return wording.isWide() ? "SELECT q.*, 1 AS extra FROM (%s) q".formatted(sql) : sql;
  }

  /** The views that must exist for this one to, in an order to make them in, and then itself. */
  public List<ViewSpec> withAllItReads() {
    List<ViewSpec> views = new ArrayList<>();
    viewsRead().forEach(view -> views.addAll(view.withAllItReads()));
    views.add(this);
    return views;
  }

  ViewSpec sibling(ViewShape other) {
    return new ViewSpec(other, k, family);
  }

  public List<ViewSpec> viewsRead() {
    return Stream.of(ViewShape.values())
        .filter(other -> shape.template().contains(placeholder(other)))
        .map(this::sibling)
        .toList();
  }

  private static String placeholder(Enum<?> relation) {
    return "{" + relation.name().toLowerCase(Locale.ROOT) + "}";
  }
}

package dev.dunlin.plan.access;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/** Immutable sets of constants, which iterate in the same order in every JVM. */
final class EnumSets {
  private EnumSets() {}

  static <E extends Enum<E>> Set<E> changed(Set<E> before, Set<E> added, Set<E> removed) {
    Set<E> after = new TreeSet<>(before);
    after.addAll(added);
    after.removeAll(removed);
    return Collections.unmodifiableSet(after);
  }

  static <E extends Enum<E>> void write(Set<E> set, WireWriter out) {
    out.writeList(new TreeSet<>(set), (constant, to) -> to.writeString(constant.name()));
  }

  static <E extends Enum<E>> Set<E> read(Class<E> type, WireReader in) {
    try {
      return Collections.unmodifiableSet(
          new TreeSet<>(in.readList(from -> Enum.valueOf(type, from.readString()))));
    } catch (IllegalArgumentException _) {
      throw new MalformedException("an unknown " + type.getSimpleName());
    }
  }
}

package dev.dunlin.plan.access;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Comparator;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What COMMENT has said of schemas, relations and columns. */
public record Comments(SortedMap<Subject, String> texts) {
  private static final Comparator<Subject> ORDER =
      Comparator.comparing(Subject::name).thenComparingInt(Subject::part);

  static final Comments NONE = new Comments(new TreeMap<>(ORDER));

  /** {@code part} is one of the two constants, or a column's number from 1. */
  public record Subject(String name, int part) {
    public static final int SCHEMA = -1;
    public static final int RELATION = 0;

    public boolean isSchema() {
      return part == SCHEMA;
    }

    void write(WireWriter out) {
      out.writeString(name).writeInt(part);
    }

    static Subject read(WireReader in) {
      return new Subject(in.readString(), in.readInt());
    }
  }

  public Optional<String> on(String name, int part) {
    return Optional.ofNullable(texts.get(new Subject(name, part)));
  }

  /** An empty text removes the comment. */
  Comments with(Subject subject, String text) {
    SortedMap<Subject, String> next = new TreeMap<>(texts);
    next.compute(subject, (_, _) -> text.isEmpty() ? null : text);
    return new Comments(next);
  }

  /** This very object, unless a relation with a comment is gone. */
  Comments keeping(Predicate<String> relationExists) {
    SortedMap<Subject, String> next = new TreeMap<>(texts);
    return next.keySet()
            .removeIf(subject -> !subject.isSchema() && !relationExists.test(subject.name()))
        ? new Comments(next)
        : this;
  }

  Comments renamed(String from, String to) {
    SortedMap<Subject, String> next = new TreeMap<>(ORDER);
    texts.forEach((subject, text) ->
        next.put(
            !subject.isSchema() && subject.name().equals(from)
                ? new Subject(to, subject.part())
                : subject,
            text));
    return new Comments(next);
  }

  void write(WireWriter out) {
    out.writeMap(texts, Subject::write, (text, to) -> to.writeString(text));
  }

  static Comments read(WireReader in) {
    SortedMap<Subject, String> texts = new TreeMap<>(ORDER);
    texts.putAll(in.readMap(Subject::read, WireReader::readString));
    return new Comments(texts);
  }
}

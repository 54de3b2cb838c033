package dev.dunlin.plan;

import dev.dunlin.core.HashTrie;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Who made each query version, and when, by its id. Rebuilds have none. Immutable. */
public record Signatures(HashTrie<RelationId, Signature> byId) {
  public static final Signatures NONE = new Signatures(new HashTrie<>());

  /** The author goes by name, so that the record outlasts the user. */
  public record Signature(String author, long micros) {}

  public Optional<Signature> of(RelationId queryVersion) {
    return Optional.ofNullable(byId.get(queryVersion));
  }

  /** With one signature for the ids after a number, up to another. */
  public Signatures with(int afterNumber, int lastNumber, Signature signature) {
    HashTrie<RelationId, Signature> more = byId;
    for (int number = afterNumber + 1; number <= lastNumber; number++) {
      more = more.with(new RelationId(number), signature);
    }
    return new Signatures(more);
  }

  public Signatures keeping(Predicate<RelationId> isKept) {
    Map<RelationId, Signature> fewer = new TreeMap<>(byId);
    fewer.keySet().removeIf(isKept.negate());
    return new Signatures(HashTrie.copyOf(fewer));
  }

  public void write(WireWriter out) {
    out.writeMap(
        new TreeMap<>(byId),
        RelationId::write,
        (each, to) -> to.writeString(each.author()).writeLong(each.micros()));
  }

  public static Signatures read(WireReader in) {
    return new Signatures(
        HashTrie.copyOf(
            in.readMap(
                RelationId::read, from -> new Signature(from.readString(), from.readLong()))));
  }
}

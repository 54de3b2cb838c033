package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.RelCodec;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.transaction.Fingerprint;
import dev.dunlin.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What a named write takes and gives, as its first try was bound. It is logged with the name, so
 * that a repeat can be described and answered whatever has become of the names in its text.
 */
record WriteSignature(
    List<Type> parameters, ReturnedColumns.Digest digest, Optional<Statement.Returning> returning) {
  /** It is kept for as long as its name is. */
  private static final int BYTES_MAX = 4 << 10;

  /** Stands for the count of types in what {@link #encodeHash} gives. */
  private static final int ONLY_HASH = -1;

  /** Its RETURNING over the rows of its table as that is now, which the version follows. */
  Optional<Statement.Returning> returningOver(Relation.Table table) {
    Expr version = new Expr.Input(table.fields().size(), Type.BIGINT);
    // A narrower table is another one.
    return returning
        .filter(_ -> table.fields().size() >= digest.width())
        .map(first ->
            new Statement.Returning(
                first.fields(),
                first.columns().stream()
                    .map(column -> column.mapLeaves(leaf -> isVersion(leaf) ? version : leaf))
                    .toList()));
  }

  private boolean isVersion(Expr leaf) {
    return leaf instanceof Expr.Input input && input.index() == digest.width();
  }

  /** The returned values that are more than a stored column, and so may hold a try's constants. */
  static List<Expr> computedIn(Statement.Returning returning) {
    return returning.columns().stream().filter(column -> !(column instanceof Expr.Input)).toList();
  }

  boolean computes() {
    return returning.filter(list -> !computedIn(list).isEmpty()).isPresent();
  }

  /** What is logged if there is no room for more. It shows whether a repeat computes the same. */
  Bytes encodeHash() {
    List<Expr> computed = returning.map(WriteSignature::computedIn).orElse(List.of());
    Bytes hash =
        new Fingerprint()
            .add(WireWriter.encode(out -> RelCodec.writeExpressions(computed, out)))
            .finish();
    return new Bytes(
        WireWriter.encode(out -> out.writeInt(ONLY_HASH).writeRaw(hash.array(), 0, Long.BYTES)));
  }

  /** Empty if it says nothing, or is too large. */
  Optional<Bytes> encode() {
    if (parameters.isEmpty() && returning.isEmpty()) {
      return Optional.empty();
    }
    List<Type> types = parameters.stream().distinct().toList();
    WireWriter out = new WireWriter().writeList(types, Type::write);
    out.writeInt(parameters.size())
        .writePacked(parameters.stream().mapToLong(types::indexOf).toArray());
    digest.write(out);
    returning.ifPresent(list ->
        RelCodec.writeExpressions(list.columns(), out.writeList(list.fields(), Field::write)));
    return out.size() > BYTES_MAX ? Optional.empty() : Optional.of(new Bytes(out.toBytes()));
  }

  /** Empty if there was no room for it. Format 8 then logged no bytes at all. */
  static Optional<WriteSignature> decode(Bytes encoded) {
    return Optional.of(new WireReader(encoded.array()))
        .filter(in -> in.remaining() > 0 && in.fork().readInt() != ONLY_HASH)
        .map(WriteSignature::read);
  }

  private static WriteSignature read(WireReader in) {
    List<Type> types = in.readList(Type::read);
    return new WriteSignature(
        Arrays.stream(in.readPacked(in.readInt())).mapToObj(at -> types.get((int) at)).toList(),
        ReturnedColumns.Digest.read(in),
        in.remaining() == 0
            ? Optional.empty()
            : Optional.of(
                new Statement.Returning(in.readList(Field::read), RelCodec.readExpressions(in))));
  }
}

package dev.dunlin.serve.session;

import dev.dunlin.core.Field;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.transaction.Fingerprint;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What the first try of a lone write was bound to, as hashes that are logged with its name. By them
 * a repeat that no longer fits its table is told from another request, which never did.
 */
record FirstBinding(int tableHash, Text text, ReturnedColumns.Digest returned) {
  /** A statement without its parameters' values. */
  record Text(int sqlHash, int typesHash) {
    static final Text NONE = new Text(0, 0);

    static Text of(String sql, List<Expr.Literal> parameters) {
      WireWriter types = new WireWriter();
      parameters.forEach(parameter -> parameter.type().write(types));
      return new Text(hash(new WireWriter().writeString(sql)), hash(types));
    }
  }

  static FirstBinding of(Relation.Table table, Versions versions) {
    return new FirstBinding(hash(table), versions.text(), versions.returned().digest());
  }

  boolean hasSql(String sql) {
    return Text.of(sql, List.of()).sqlHash() == text.sqlHash();
  }

  /** The types may have been inferred from columns, and a request's fingerprint covers them. */
  boolean hasOtherTypesThan(Text other) {
    return other.sqlHash() == text.sqlHash() && other.typesHash() != text.typesHash();
  }

  boolean isUnchangedIn(Relation.Table now) {
    return hash(now) == tableHash;
  }

  byte[] encode() {
    WireWriter out = new WireWriter();
    returned.write(out.writeInt(tableHash).writeInt(text.sqlHash()).writeInt(text.typesHash()));
    return out.toBytes();
  }

  static FirstBinding decode(byte[] encoded) {
    WireReader in = new WireReader(encoded);
    return new FirstBinding(
        in.readInt(), new Text(in.readInt(), in.readInt()), ReturnedColumns.Digest.read(in));
  }

  /** Of what the binder leaves as the catalog has it. It settles defaults, such as now(). */
  private static int hash(Relation.Table table) {
    WireWriter out = new WireWriter().writeString(table.name());
    for (int c = 0; c < table.fields().size(); c++) {
      Field field = table.fields().get(c);
      field.type().write(out.writeString(field.name()).writeBoolean(field.nullable()));
      out.writeBoolean(
          table.defaults().get(c) instanceof Expr.Literal given && given.cell() == null);
    }
    table.options().checks().forEach(check -> out.writeString(check.name()));
    return hash(out);
  }

  private static int hash(WireWriter content) {
    return ByteBuffer.wrap(new Fingerprint().add(content.toBytes()).finish().array()).getInt();
  }
}

package dev.dunlin.serve.session;

import dev.dunlin.core.Type;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.RelCodec;
import dev.dunlin.rows.transaction.Fingerprint;
import dev.dunlin.sql.Statement;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/** Where a session stands in the order of inputs. No RESET or ROLLBACK takes it back. */
final class Versions {
  /** What the running write has found as it logged its name. */
  enum Registration {
    NONE,
    FIRST,
    REPEAT,
    ANOTHER_REQUEST
  }

  private Registration registration = Registration.NONE;
  private Registration lastRegistration = Registration.NONE;
  private long seen;
  private long asked;
  private long lastWrite;
  private long lastTold;
  private Optional<WriteId> nextWriteId = Optional.empty();
  private int definitionCount;
  private Fingerprint request = new Fingerprint();
  private FirstBinding.Text text = FirstBinding.Text.NONE;
  private List<Type> parameterTypes = List.of();
  private long functionsHash;
  private Optional<SessionValues> values = Optional.empty();
  private Optional<Statement.Returning> returning = Optional.empty();
  private boolean isWriteStatement;
  private ReturnedColumns returned = ReturnedColumns.NONE;

  /** No read may be below this. */
  long floor() {
    return Math.max(seen, asked);
  }

  void saw(long version) {
    seen = Math.max(seen, version);
  }

  /** Kept apart from what was seen, so that a mistyped {@code min_version} can be set again. */
  void setMin(Optional<String> text) {
    asked = text.map(given -> number("min_version", given, given, "Use a version.")).orElse(0L);
  }

  long lastWrite() {
    return lastWrite;
  }

  void wrote(long version) {
    lastWrite = Math.max(lastWrite, version);
    lastTold = version;
    saw(version);
  }

  /** For a request under a name. It may be a repeat, and older than the session's other writes. */
  void wroteUnderName(long version) {
    wrote(version);
    if (version > 0) {
      lastWrite = version;
    }
  }

  /** The version of what a commit saves. That of a repeat may be below the session's last. */
  long versionOf(Runnable commit) {
    lastTold = floor();
    commit.run();
    return lastTold;
  }

  Optional<WriteId> nextWriteId() {
    return nextWriteId;
  }

  void setWriteId(Optional<String> text) {
    setWriteId(text, 0);
  }

  void setWriteId(Optional<String> text, int definitionsSoFar) {
    nextWriteId = text.filter(given -> !given.isEmpty()).map(Versions::writeId);
    definitionCount = definitionsSoFar;
  }

  void restoreWriteId(Optional<WriteId> id) {
    nextWriteId = id;
  }

  /** Tells apart the definitions that are made while one name is set. */
  int nextDefinition() {
    return definitionCount + 1;
  }

  void countDefinition() {
    definitionCount++;
  }

  /** Notes the statement that is about to run, in case it uses the name. */
  void describeRequest(String sql, List<Expr.Literal> parameters) {
    registration = Registration.NONE;
    returned = ReturnedColumns.NONE;
    returning = Optional.empty();
    functionsHash = 0;
    values = Optional.empty();
    isWriteStatement = false;
    if (nextWriteId.isPresent()) {
      parameterTypes = parameters.stream().map(Expr::type).toList();
      WireWriter out = new WireWriter(64).writeString(sql);
      RelCodec.writeExpressions(List.copyOf(parameters), out);
      request = new Fingerprint().add(out.toBytes());
      text = FirstBinding.Text.of(sql, parameters);
    }
  }

  FirstBinding.Text text() {
    return text;
  }

  /** {@code taken} is absent if the statement cannot be bound again. */
  void noteBinding(long returningFunctionsHash, Optional<SessionValues> taken) {
    functionsHash = returningFunctionsHash;
    values = taken;
  }

  /** Present if the running write's RETURNING is more than stored columns, and may hold them. */
  Optional<SessionValues> values() {
    return values.filter(_ -> signature().computes());
  }

  void noteReturned(Statement.Write write) {
    returned = ReturnedColumns.of(write, functionsHash);
    returning = write.returning();
    isWriteStatement = true;
  }

  /** Whether the running write is no COPY or POST. */
  boolean isWriteStatement() {
    return isWriteStatement;
  }

  /** What the running write is to return. */
  Optional<Statement.Returning> returning() {
    return returning;
  }

  void returnAsAtFirst(Statement.Returning first) {
    returning = Optional.of(first);
  }

  /** Of the running statement, if that began while a name was set. */
  WriteSignature signature() {
    return new WriteSignature(parameterTypes, returned.digest(), returning);
  }

  /** Of the running statement. */
  ReturnedColumns returned() {
    return returned;
  }

  /** Of the last statement that began while a name was set. */
  Fingerprint request() {
    return request;
  }

  /** A statement that searches again finds its own first registration. */
  void noteRegistration(Registration found) {
    lastRegistration = found;
    if (registration == Registration.NONE) {
      registration = found;
    }
  }

  Registration registration() {
    return registration;
  }

  /** After a conflict, a write goes on under a further name. This is of the latest. */
  Registration lastRegistration() {
    return lastRegistration;
  }

  Optional<WriteId> takeWriteId() {
    Optional<WriteId> id = nextWriteId;
    nextWriteId = Optional.empty();
    return id;
  }

  private static WriteId writeId(String text) {
    String advice = "Use 'producer:sequence': a name of up to 200 characters, and a whole number.";
    int colon = text.lastIndexOf(':');
    if (colon < 1 || colon > 200) {
      throw Settings.invalid("write_id", text, advice);
    }
    return new WriteId(
        text.substring(0, colon), number("write_id", text, text.substring(colon + 1), advice));
  }

  private static long number(String name, String text, String digits, String advice) {
    if (!digits.matches("\\d{1,19}") || new BigInteger(digits).bitLength() >= Long.SIZE) {
      throw Settings.invalid(name, text, advice);
    }
    return Long.parseLong(digits);
  }
}

package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.gateway.CheckedWrites;
import dev.dunlin.engine.machine.shard.KnownRows;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.transaction.Fingerprint;
import dev.dunlin.rows.transaction.NewUuids;
import dev.dunlin.serve.copy.RowLoader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A write under a name that its user chose, and so may have used before for something else.
 *
 * <p>A shard knows a repeat only by the name and by the places of its rows, and most shards may
 * never see the first try. So before any row is sent, the name's home shard logs a {@link Try}, and
 * answers with the first that it has. Rows are sent only if they line up with those of that one.
 */
final class NamedWrite {
  /** The refusals of one request are logged and kept, so their texts share this many characters. */
  private static final int REFUSAL_CHARACTERS_MAX = 512 << 10;

  /** The hash of each is kept for as long as the name is. */
  private static final int LISTED_KEYS_MAX = 1000;

  private static final int BINDING_START = Fingerprint.BYTES + Integer.BYTES;

  /** In place of a refusal's line: the whole write has failed in its search. */
  private static final long SEARCH = -1;

  private static final LongColumn NO_ORDER = new LongColumn(new long[0]);

  /**
   * One attempt under a name.
   *
   * @param request the fingerprint of what the client sent. From format 7 on, the number of its
   *     table follows, and from format 8 on its {@link FirstBinding}
   * @param rowsHash stands for the rows that were made from it, as far as a repeat needs the same
   * @param refusals the lines that were left out as bad, or from format 9 on the error of its
   *     search
   * @param secret what keys from {@code gen_random_uuid()} follow from. Format 5 had none
   * @param order the hashes of its rows' keys, if it returns rows and a repeat may have others, or
   *     if it {@code isListed}
   * @param isListed whether only the shards of those keys have got it, since it did not search
   * @param signature its encoded {@link WriteSignature}
   * @param values from format 9 on, present if its RETURNING computes anything
   */
  private record Try(
      Bytes request,
      long rowsHash,
      List<RowLoader.Refusal> refusals,
      Optional<Bytes> secret,
      LongColumn order,
      NewIdentities identities,
      boolean isListed,
      Optional<Bytes> signature,
      Optional<SessionValues> values) {
    Try(Bytes request, long rowsHash, List<RowLoader.Refusal> refusals) {
      this(
          request,
          rowsHash,
          refusals,
          Optional.of(NewUuids.newSecret()),
          NO_ORDER,
          NewIdentities.NONE,
          false,
          Optional.empty(),
          Optional.empty());
    }

    Try withOrder(LongColumn hashes, boolean areAll) {
      return new Try(
          request, rowsHash, refusals, secret, hashes, identities, areAll, signature, values);
    }

    Try with(WriteSignature bound, Optional<SessionValues> taken) {
      Optional<Bytes> encoded =
          bound
              .encode()
              .or(() ->
                  Optional.of(bound)
                      .filter(WriteSignature::computes)
                      .map(WriteSignature::encodeHash));
      return new Try(
          request, rowsHash, refusals, secret, order, identities, isListed, encoded, taken);
    }

    Try with(NewIdentities taken) {
      return new Try(
          request, rowsHash, refusals, secret, order, taken, isListed, signature, values);
    }

    /** Throws the error of a try that has failed in its search. No repeat may then send rows. */
    void checkHasNotFailed() {
      if (!refusals.isEmpty() && refusals.getFirst().line() == SEARCH) {
        throw refusals.getFirst().error();
      }
    }

    /** With no secret, they are left to follow from the name, as they did at that try. */
    Mutation withNewKeys(Mutation mutation, Relation.Table table) {
      return secret.isPresent() && NewRows.areIn(mutation)
          ? identities.fill(
              mutation.withRows(NewUuids.fill(mutation.rows(), table, secret.get())), table)
          : mutation;
    }

    Bytes encode() {
      WireWriter out = new WireWriter(32).writeBytes(request.array()).writeLong(rowsHash);
      out.writeList(refusals, (refusal, to) -> refusal.error().write(to.writeLong(refusal.line())));
      secret.ifPresent(bytes -> out.writeBytes(bytes.array()));
      boolean hasEnd = isListed || signature.isPresent();
      boolean hasIdentities = hasEnd || !identities.equals(NewIdentities.NONE);
      if (order.size() > 0 || hasIdentities) {
        out.writeInt(order.size()).writePacked(order.values());
      }
      if (hasIdentities) {
        identities.write(out);
      }
      if (hasEnd) {
        out.writeBoolean(isListed);
        signature.ifPresent(bytes -> out.writeBytes(bytes.array()));
        values.ifPresent(taken -> taken.write(out));
      }
      return new Bytes(out.toBytes());
    }

    static Try decode(Bytes encoded) {
      WireReader in = new WireReader(encoded.array());
      return new Try(
          new Bytes(in.readBytes()),
          in.readLong(),
          in.readList(from -> new RowLoader.Refusal(from.readLong(), SqlException.read(from))),
          in.remaining() == 0 ? Optional.empty() : Optional.of(new Bytes(in.readBytes())),
          in.remaining() == 0 ? NO_ORDER : new LongColumn(in.readPacked(in.readInt())),
          in.remaining() == 0 ? NewIdentities.NONE : NewIdentities.read(in),
          in.remaining() > 0 && in.readBoolean(),
          in.remaining() == 0 ? Optional.empty() : Optional.of(new Bytes(in.readBytes())),
          in.remaining() == 0 ? Optional.empty() : Optional.of(SessionValues.read(in)));
    }
  }

  private final Writes writes;
  private final Session session;
  private final WriteId id;
  private final Fingerprint sent;
  private final Bytes request;
  private final Relation.Table table;

  /** Whether it has found that an earlier try has registered its name. */
  private boolean isRepeat;

  NamedWrite(Writes writes, WriteId id, Fingerprint request, Relation.Table table) {
    this.writes = writes;
    this.id = id;
    this.table = table;
    session = writes.session();
    sent = request.copy();
    byte[] binding = FirstBinding.of(table, session.versions()).encode();
    this.request =
        new Bytes(
            ByteBuffer.allocate(BINDING_START + binding.length)
                .put(fingerprintFor(table.id()).array())
                .putInt(table.id().number())
                .put(binding)
                .array());
  }

  /** A table that is dropped and created again is another, which the first try never reached. */
  private Bytes fingerprintFor(RelationId target) {
    return sent.copy().add(Integer.toString(target.number())).finish();
  }

  /**
   * Shards remember for good that a migration has overtaken a write, and its client is told to run
   * it again. So a repeat that gets this refusal goes on under a name that follows from the refused
   * one. Every repeat takes the same way, and nothing is ever saved under a name that it passes.
   */
  <T> T pastConflicts(Function<NamedWrite, T> attempt) {
    try {
      return attempt.apply(this);
    } catch (SqlException error) {
      if (!StaleWrites.isConflict(error)) {
        throw error;
      }
      // A first try may be slower than its repeat.
      if (!isRepeat && successor().registration().isEmpty()) {
        throw error;
      }
      return successor().pastConflicts(attempt);
    }
  }

  private NamedWrite successor() {
    WriteId next = new WriteId("after a conflict of " + id.producer(), id.sequence());
    return new NamedWrite(writes, next, sent, table);
  }

  private Optional<Database.Receipt> registration() {
    long token = ThreadLocalRandom.current().nextLong();
    return Waiter.outcome(session.database().claim(session.principal().scoped(id), token));
  }

  /** Saves a statement's rows. {@code searched} is present if they come from a query. */
  Database.Saved save(
      Mutation mutation,
      Writes.Returned returning,
      Optional<Database.Stretch> searched,
      Function<Database.Write, CompletableFuture<Database.Saved>> send) {
    Function<NamedWrite, Database.Saved> attempt =
        write -> write.saveUnderOwnName(mutation, returning, searched, send);
    // No shard remembers the conflict of a search, which starts over under the same name.
    return searched.isPresent() && !isInsert(mutation)
        ? attempt.apply(this)
        : pastConflicts(attempt);
  }

  static boolean isInsert(Mutation mutation) {
    return mutation instanceof Mutation.Insert || mutation instanceof Mutation.Upsert;
  }

  private Database.Saved saveUnderOwnName(
      Mutation mutation,
      Writes.Returned returning,
      Optional<Database.Stretch> searched,
      Function<Database.Write, CompletableFuture<Database.Saved>> send) {
    Mutation filled = mutation;
    boolean isInsert = isInsert(mutation);
    Try first;
    if (searched.isPresent() && !isInsert) {
      first = register(new Try(request, 0, List.of()));
      if (first.isListed()) {
        return recallInPlaceOf(otherKeys(), first.encode());
      }
      checkHasSearched(first);
    } else {
      long rowsHash = hash(mutation, searched.isPresent() ? varying(mutation.rows()) : List.of());
      boolean keepsOrder = searched.isPresent() && returning.isWanted();
      first =
          registerWithNumbers(
              mutation,
              taken -> {
                Try own = new Try(request, rowsHash, List.of()).with(taken);
                if (searched.isEmpty()) {
                  return withKeysListed(own, mutation);
                }
                checkFoundCells(own.withNewKeys(mutation, table));
                return keepsOrder ? own.withOrder(orderOf(own, mutation), false) : own;
              });
      if (first.rowsHash() != rowsHash) {
        if (searched.isEmpty()) {
          throw otherKeys();
        }
        // Rows of two results cannot be mixed, so the first try stands as far as it got.
        return recall(first);
      }
      filled = first.withNewKeys(mutation, table);
      if (tableOf(first.request()).isEmpty() && repeatsKey(filled)) {
        throw Violations.unknownOutcome("an earlier release may have saved its equal rows as one");
      }
    }
    boolean isRebound =
        bindingOf(first.request())
            .map(FirstBinding::returned)
            .filter(session.versions().returned()::differFrom)
            .isPresent();
    if (isRebound) {
      new OtherBindings(session, id).announce();
    }
    Database.Saved saved;
    try {
      saved = writes.save(Optional.of(id), table, filled, returning, searched, send);
    } catch (SqlException error) {
      if (isInsert
          && session.versions().registration() == Versions.Registration.REPEAT
          && isOfOwnCells(error, filled)) {
        return recallInPlaceOf(error, first);
      }
      throw error;
    }
    return answer(saved, first, isRebound);
  }

  private Database.Saved answer(Database.Saved saved, Try first, boolean mayBeRebound) {
    session.versions().wroteUnderName(saved.version());
    if (saved.returned().isEmpty()) {
      return saved;
    }
    Optional<ReturnedColumns.Digest> digest =
        bindingOf(first.request()).map(FirstBinding::returned);
    boolean isFencedOff =
        digest.filter(bound -> StaleWrites.isFencedOff(bound.width(), table)).isPresent();
    FirstReturning returning = new FirstReturning(session, table, saved.version());
    if (!(mayBeRebound
        && new OtherBindings(session, id)
            .hasOwnSaved(saved.version(), isFencedOff && !returning.mayBeFromBackup()))) {
      returning.restore(
          digest,
          first.signature(),
          session.versions().registration() == Versions.Registration.FIRST
              || session
                  .versions()
                  .values()
                  .flatMap(own -> first.values().filter(own::agreeWith))
                  .isPresent());
    }
    return saved;
  }

  /** A repeat that no longer binds has no rows, by which to find its shards. */
  private Try withKeysListed(Try own, Mutation mutation) {
    if (!session.versions().isWriteStatement()
        || mutation.rows().isEmpty()
        || mutation.rows().size() > LISTED_KEYS_MAX) {
      return own;
    }
    try {
      LongColumn order = orderOf(own, mutation);
      if (mutation instanceof Mutation.Update || mutation instanceof Mutation.Delete) {
        // These return their rows by hash, and a recall returns them in the logged order.
        order = new LongColumn(Arrays.stream(order.values()).sorted().toArray());
      }
      return own.withOrder(order, true);
    } catch (SqlException _) {
      // The write meets the error of its rows again, once it knows whether it is a repeat.
      return own;
    }
  }

  /** A repeat may find other cells, so their error must come while it can still be registered. */
  private void checkFoundCells(Mutation mutation) {
    WriteId scoped = session.principal().scoped(id);
    SessionMeter.running(
        session,
        () -> {
          CheckedWrites.checkCells(table, mutation, scoped);
          return true;
        });
  }

  /** Whether the gateway has refused the rows by today's table, and so has asked no shard. */
  private boolean isOfOwnCells(SqlException error, Mutation mutation) {
    if (!FailedRepeat.isFinal(error) || FailedRepeat.isOfSession(error)) {
      return false;
    }
    try {
      return SessionMeter.running(
          session,
          () -> {
            Violations.checkCells(table, mutation.rows(), false);
            return false;
          });
    } catch (SqlException _) {
      return true;
    }
  }

  /** A repeat has the numbers of its first try, so it does not matter that none is left. */
  private Try registerWithNumbers(Mutation mutation, Function<NewIdentities, Try> own) {
    NewIdentities taken;
    try {
      taken = NewIdentities.take(mutation, table, session);
    } catch (SqlException error) {
      if (!FailedRepeat.isFinal(error)) {
        throw error;
      }
      Database.Receipt first = registration().orElseThrow(() -> error);
      if (first.version() > 0) {
        // As if it had registered. EarlierTry then compares it with that transaction.
        throw usedForAnother(id);
      }
      checkIsDescribedBy(first.description());
      session.versions().noteRegistration(Versions.Registration.REPEAT);
      Try found = Try.decode(first.description());
      found.checkHasNotFailed();
      return found;
    }
    return register(own.apply(taken));
  }

  /** Whether the gateway would refuse it before any shard could give its first answer. */
  private boolean repeatsKey(Mutation mutation) {
    if (!(mutation instanceof Mutation.Insert(Batch rows, boolean skipConflicts, _))
        || skipConflicts
        || table.key().isEmpty()
        || table.options().revision().isPresent()) {
      return false;
    }
    Batch whole = NewRows.prepare(mutation, table, Optional.of(id), session).rows();
    return KnownRows.distinctKeys(whole, table.primaryKey()).size() < rows.size();
  }

  /**
   * The first answer, from the shards. Throws the error itself if nothing was saved. What the first
   * try has not saved, it never will.
   */
  Database.Saved recallInPlaceOf(SqlException error, Bytes description) {
    try {
      return recallInPlaceOf(error, Try.decode(description));
    } catch (SqlException refusal) {
      if (!StaleWrites.isConflict(refusal)) {
        throw refusal;
      }
      NamedWrite next = successor();
      return next.recallInPlaceOf(
          error, next.registration().orElseThrow(() -> error).description());
    }
  }

  private Database.Saved recallInPlaceOf(SqlException error, Try first) {
    first.checkHasNotFailed();
    try {
      return recall(first);
    } catch (SqlException unsaved) {
      throw unsaved.state().equals(SqlState.INVALID_PARAMETER) ? error : unsaved;
    }
  }

  private Database.Saved recall(Try first) {
    WriteId scoped = session.principal().scoped(id);
    return answer(
        writes.await(
            first.isListed()
                ? session.database().recallListed(scoped, table, first.order())
                : session.database().recall(scoped, table, first.order())),
        first,
        true);
  }

  /** The shards keep the rows that they have returned, but not their places. */
  private LongColumn orderOf(Try own, Mutation mutation) {
    NamedTransaction.checkKept(session, (long) Long.BYTES * mutation.rows().size());
    WriteId scoped = session.principal().scoped(id);
    return SessionMeter.running(
        session, () -> CheckedWrites.keyHashes(table, own.withNewKeys(mutation, table), scoped));
  }

  /** Whether what is kept under the name is of this very request. */
  boolean isDescribedBy(Bytes description) {
    return isSame(requestOf(description), request);
  }

  private static boolean isSame(Bytes request, Bytes other) {
    return Arrays.equals(
        request.array(), 0, Fingerprint.BYTES, other.array(), 0, Fingerprint.BYTES);
  }

  private static Optional<RelationId> tableOf(Bytes request) {
    return Optional.of(request.array())
        .filter(bytes -> bytes.length > Fingerprint.BYTES)
        .map(bytes -> new RelationId(ByteBuffer.wrap(bytes).getInt(Fingerprint.BYTES)));
  }

  private static Optional<FirstBinding> bindingOf(Bytes request) {
    return Optional.of(request.array())
        .filter(bytes -> bytes.length > BINDING_START)
        .map(bytes -> FirstBinding.decode(Arrays.copyOfRange(bytes, BINDING_START, bytes.length)));
  }

  static Optional<FirstBinding> bindingIn(Bytes description) {
    return bindingOf(requestOf(description));
  }

  static Optional<WriteSignature> signatureIn(Bytes description, String sql) {
    return bindingIn(description)
        .filter(first -> first.hasSql(sql))
        .flatMap(_ -> Try.decode(description).signature())
        .flatMap(WriteSignature::decode);
  }

  /** Not for the description of a transaction. */
  static boolean isFromBeforeFormat8(Bytes description) {
    return bindingIn(description).isEmpty() && !Try.decode(description).isListed();
  }

  /** The table of the write that is described, as it is now. */
  private static Optional<Relation.Table> tableIn(Bytes description, Session session) {
    return tableOf(requestOf(description))
        .flatMap(table -> session.database().catalog().find(table))
        .filter(Relation.Table.class::isInstance)
        .map(Relation.Table.class::cast);
  }

  /** Never so for a write of an earlier release, which may have taken what this one refuses. */
  static boolean hasUnchangedTable(Bytes description, Session session) {
    return bindingIn(description)
        .flatMap(first -> tableIn(description, session).filter(first::isUnchangedIn))
        .isPresent();
  }

  private static boolean hasLostTable(Bytes description, Session session) {
    return tableOf(requestOf(description)).isPresent() && tableIn(description, session).isEmpty();
  }

  /** For a request that is not the one described, unless only its binding is another. */
  SqlException mismatch(Bytes description) {
    Bytes first = requestOf(description);
    // A POST's fingerprint leaves out the name of its table, which a statement has in its text.
    boolean namesOtherTable =
        session.versions().text().equals(FirstBinding.Text.NONE)
            && hasUnchangedTable(description, session);
    if (!namesOtherTable
        && tableIn(description, session)
            .filter(other -> isSame(fingerprintFor(other.id()), first))
            .isPresent()) {
      return otherTable("its name was used when \"%s\" was another table".formatted(table.name()));
    }
    return bindingOf(first)
            .filter(binding -> binding.hasOtherTypesThan(session.versions().text()))
            .isPresent()
        ? ParameterChanges.inDoubt()
        : mismatch(id, description, session);
  }

  static SqlException mismatch(WriteId id, Bytes description, Session session) {
    return hasLostTable(description, session)
        ? otherTable("its name was used for a table that has been dropped since")
        : usedForAnother(id);
  }

  private static SqlException otherTable(String cause) {
    return Violations.unknownOutcome(cause)
        .withDetail("Nothing of this try was saved. To write to this table, use a new name.");
  }

  /** Format 5 registered a transaction as it did a search: with no rows, and no secret. */
  static boolean mayBeOfFormat5Commit(Bytes description) {
    Try first = Try.decode(description);
    return first.secret().isEmpty() && first.rowsHash() == 0;
  }

  /** A transaction's description starts in the same way, and goes on in another. */
  private static Bytes requestOf(Bytes description) {
    return new Bytes(new WireReader(description.array()).readBytes());
  }

  /** For an UPDATE or a DELETE that reads to find its keys. A repeat of it may find others. */
  void registerSearch() {
    checkHasSearched(register(new Try(request, 0, List.of())));
  }

  /**
   * Makes the error of a search the answer of all repeats, and says whether it is. Every try
   * registers before it sends a row, so if this one comes first, none is ever saved.
   */
  boolean registerFailure(SqlException error) {
    Try own =
        new Try(request, 0, shortened(List.of(new RowLoader.Refusal(SEARCH, error))))
            .with(session.versions().signature(), Optional.empty());
    return register(session, id, own).equals(own.encode());
  }

  /** A try that listed its keys has reached only their shards. The others would apply a search. */
  private static void checkHasSearched(Try first) {
    if (first.rowsHash() != 0) {
      throw otherKeys();
    }
  }

  /** The rows and refusals of the first try. A line that was bad then may be good by now. */
  RowLoader.Loaded asAtFirst(
      RowLoader.Loaded loaded, Function<UnaryOperator<Mutation>, RowLoader.Loaded> checkNumbered) {
    Try first =
        registerWithNumbers(
            loaded.mutation(),
            taken -> {
              RowLoader.Loaded good = checkNumbered.apply(rows -> taken.fill(rows, table));
              return new Try(request, hash(good.mutation(), List.of()), shortened(good.refusals()))
                  .with(taken.leavingGaps(loaded, good));
            });
    Set<Long> refused =
        first.refusals().stream().map(RowLoader.Refusal::line).collect(Collectors.toSet());
    long[] lines = loaded.lines().values();
    int[] isRefused =
        Arrays.stream(lines).mapToInt(line -> refused.contains(line) ? 1 : 0).toArray();
    Mutation rest = loaded.mutation().withRows(new Buckets(isRefused, 2).take(loaded.rows(), 0));
    if (hash(rest, List.of()) != first.rowsHash()) {
      throw otherKeys();
    }
    // Format 4 may have used the name of the rest, which is then refused. If format 5 has made the
    // first try, the pieces under that name are this very write's.
    if (!refused.isEmpty() && first.secret().isPresent()) {
      claim(session, nameOfRest(first.refusals()), request);
    }
    long[] kept = Arrays.stream(lines).filter(line -> !refused.contains(line)).toArray();
    return new RowLoader.Loaded(
        first.withNewKeys(rest, table), new LongColumn(kept), first.refusals());
  }

  /** Formats 4 and 5 logged the good rows under this name, and a repeat must find them. */
  WriteId nameOfRest(List<RowLoader.Refusal> refusals) {
    if (refusals.isEmpty()) {
      return id;
    }
    long lines = refusals.stream().mapToLong(RowLoader.Refusal::line).reduce(0, Hashing::combine);
    return new WriteId(Long.toHexString(lines) + "/" + id.producer(), id.sequence());
  }

  /** Gives the first try under this name, which may be this one. */
  private Try register(Try own) {
    Optional<SessionValues> values = session.versions().values();
    Bytes description = register(session, id, own.with(session.versions().signature(), values));
    checkIsDescribedBy(description);
    Try first = Try.decode(description);
    isRepeat = !first.secret().equals(own.secret());
    session
        .versions()
        .noteRegistration(isRepeat ? Versions.Registration.REPEAT : Versions.Registration.FIRST);
    first.checkHasNotFailed();
    Optional<SessionValues> others =
        values.flatMap(taken -> first.values().filter(logged -> !logged.agreeWith(taken)));
    if (others.isPresent()) {
      throw new SessionValues.OthersAtFirst(others.get());
    }
    return first;
  }

  /** Takes a name for a request that has no rows, or throws if it stands for another. */
  static void claim(Session session, WriteId id, Bytes request) {
    // It has no binding, so its empty list of keys tells it from the tries of earlier formats.
    Bytes first = register(session, id, new Try(request, 0, List.of()).withOrder(NO_ORDER, true));
    if (!isSame(requestOf(first), request)) {
      session.versions().noteRegistration(Versions.Registration.ANOTHER_REQUEST);
      throw mismatch(id, first, session);
    }
  }

  private void checkIsDescribedBy(Bytes description) {
    if (!isDescribedBy(description)) {
      session.versions().noteRegistration(Versions.Registration.ANOTHER_REQUEST);
      throw mismatch(description);
    }
  }

  private static Bytes register(Session session, WriteId id, Try own) {
    Bytes encoded = own.encode();
    if (own.values().isPresent()) {
      // A setting may be long.
      NamedTransaction.checkKept(session, encoded.array().length);
    }
    return Waiter.outcome(session.database().register(session.principal().scoped(id), encoded));
  }

  static SqlException usedForAnother(WriteId id) {
    return new SqlException(
            SqlState.INVALID_PARAMETER,
            "the name %s:%d was used for another write, and nothing of this one was saved"
                .formatted(id.producer(), id.sequence()))
        .withDetail(
            "A write_id or Idempotency-Key stands for one request. Give a new or corrected request a new one.");
  }

  /** Hashes the number of rows, and in their order their keys and these further columns. */
  private long hash(Mutation mutation, List<Column> further) {
    Batch rows =
        NewRows.prepare(NewIdentities.blanked(mutation, table), table, Optional.of(id), session)
            .rows();
    List<Column> columns = new ArrayList<>(further);
    table.key().ifPresent(key -> columns.addAll(rows.columns(key)));
    return Arrays.stream(Hashing.hash(columns, rows.size())).reduce(rows.size(), Hashing::combine);
  }

  /**
   * The columns that tell rows apart. One with a single value, such as {@code now()}, may differ
   * from try to try without making any row take another's place.
   */
  private static List<Column> varying(Batch rows) {
    return rows.columns().stream()
        .filter(column ->
            IntStream.range(1, rows.size()).anyMatch(row -> !column.sameCell(row, column, 0)))
        .toList();
  }

  private static List<RowLoader.Refusal> shortened(List<RowLoader.Refusal> refusals) {
    List<RowLoader.Refusal> shortened = new ArrayList<>();
    for (RowLoader.Refusal refusal : refusals) {
      int length = REFUSAL_CHARACTERS_MAX / refusals.size() / 3;
      SqlException error = refusal.error();
      shortened.add(
          new RowLoader.Refusal(
              refusal.line(),
              new SqlException(error.state(), start(error.getMessage(), length))
                  .withDetail(start(error.detail(), length))
                  .withContext(start(error.context(), length))));
    }
    return shortened;
  }

  private static String start(String text, int codePointsMax) {
    return text.codePointCount(0, text.length()) <= codePointsMax
        ? text
        : text.substring(0, text.offsetByCodePoints(0, codePointsMax)) + "...";
  }

  private static SqlException otherKeys() {
    return Violations.unknownOutcome(
            "this repeat has other keys than its first try, and was not applied")
        .withDetail(
            "A key may have come from the time or from a setting, or an earlier release may have read its rows in another way.");
  }
}

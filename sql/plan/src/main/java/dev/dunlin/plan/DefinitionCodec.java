package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.connect.ConnectorChange;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/**
 * The logged form of definitions. It holds the checked plan, so a replay never parses SQL again.
 */
public final class DefinitionCodec {
  private static final byte CREATE_TABLE = 1;
  private static final byte CREATE_VIEW = 2;
  private static final byte DROP = 3;
  private static final byte ALTER = 20;
  private static final byte CHANGE_TABLES = 21;
  private static final byte ACCESS = 30;
  private static final byte CONNECTOR = 40;
  private static final byte RESTORE = 70;
  private static final byte UNCOMMITTED = 80;
  private static final byte ROLLBACK = 81;
  private static final byte BATCH = 82;
  private static final byte SCOPED_BATCH = 113;
  private static final byte PREPARE = 83;
  private static final byte MIGRATE = 110;
  private static final byte REPLACE = 4;
  private static final byte CREATE_PLAIN = 10;
  private static final byte REPLACE_PLAIN = 11;
  private static final byte FUNCTION = 124;
  private static final byte REPLACE_UNDER_VIEWS = 14;

  /** No definition has this tag. In a logged command it comes before one, with its time. */
  public static final byte DATED = 125;

  // Those two are of plain views that keep their zones, as all did up to format 6.
  private static final byte CREATE_PLAIN_IN_READERS_ZONE = 12;
  private static final byte REPLACE_PLAIN_IN_READERS_ZONE = 13;

  // A view's flags. Format 4 had a boolean in their place, which reads as the first.
  private static final int HAS_KEY = 1;
  private static final int HAS_PLAN_VERSION = 2;
  private static final int HAS_ZONE_RULES = 4;
  private static final int HAS_ORDER = 8;
  private static final int HAS_UNMASKED = 16;
  private static final int IS_INDEX = 32;
  private static final int HAS_FAILED_ROW_POLICY = 64;

  private DefinitionCodec() {}

  public static void write(Definition definition, WireWriter out) {
    switch (definition) {
      case Definition.Create(Relation.Table table, boolean ifNotExists) -> {
        out.writeByte(CREATE_TABLE)
            .writeString(table.name())
            .writeList(table.fields(), Field::write)
            .writeInts(table.primaryKey());
        RelCodec.writeExpressions(table.defaults(), out);
        table.options().write(out);
        out.writeBoolean(ifNotExists);
      }
      case Definition.Create(Relation.View view, boolean ifNotExists) -> {
        writeView(view, out.writeByte(CREATE_VIEW));
        out.writeBoolean(ifNotExists);
      }
      case Definition.Replace replace ->
          out.writeByte(REPLACE)
              .writeList(replace.views(), DefinitionCodec::writeView)
              .writeList(replace.plainReaders(), RelationId::write);
      case Definition.Create(Relation.PlainView view, boolean _) when hasTraits(view) ->
          writeFunction(view, false, out);
      case Definition.ReplacePlain replace when !replace.readers().isEmpty() -> {
        write(new Definition.ReplacePlain(replace.view()), out.writeByte(REPLACE_UNDER_VIEWS));
        out.writeList(replace.readers(), DefinitionCodec::writeView);
      }
      case Definition.ReplacePlain(Relation.PlainView view, List<Relation.View> _)
          when hasTraits(view) ->
          writeFunction(view, true, out);
      case Definition.Create(Relation.PlainView view, boolean _) ->
          writePlain(
              view, out.writeByte(view.keepsZone() ? CREATE_PLAIN : CREATE_PLAIN_IN_READERS_ZONE));
      case Definition.ReplacePlain(Relation.PlainView view, List<Relation.View> _) ->
          writePlain(
              view,
              out.writeByte(view.keepsZone() ? REPLACE_PLAIN : REPLACE_PLAIN_IN_READERS_ZONE));
      case Definition.Migrate(Migration migration) -> migration.write(out.writeByte(MIGRATE));
      case Definition.Alter alter ->
          out.writeByte(ALTER)
              .writeString(alter.table())
              .writeBoolean(alter.ifExists())
              .writeList(alter.actions(), Alteration::write);
      case Definition.ChangeTables change ->
          out.writeByte(CHANGE_TABLES)
              .writeList(
                  change.drops(),
                  (drop, to) -> to.writeInt(drop.table().number()).writeBoolean(drop.cascade()))
              .writeList(change.alters(), DefinitionCodec::writeAltered);
      case Definition.Uncommitted(Definition creation, StagedName holder) -> {
        write(creation, out.writeByte(UNCOMMITTED));
        holder.write(out);
      }
      case Definition.Rollback(List<StagedName> holders) ->
          out.writeByte(ROLLBACK).writeList(holders, StagedName::write);
      case Definition.Prepare prepare -> write(prepare.batch(), out.writeByte(PREPARE));
      case Definition.Batch batch ->
          batch
              .scope()
              .write(
                  out.writeByte(SCOPED_BATCH)
                      .writeList(batch.kept(), StagedName::write)
                      .writeList(batch.steps(), DefinitionCodec::write)
                      .writeInts(batch.draftNumbers())
                      .writeList(batch.preparation().stream().toList(), StagedName::write)
                      .writeList(batch.stages(), DefinitionCodec::writeAltered));
      case Definition.ChangeAccess(AccessChange change) -> change.write(out.writeByte(ACCESS));
      case Definition.ChangeConnector(ConnectorChange change) ->
          change.write(out.writeByte(CONNECTOR));
      case Definition.Restore(RestoreStep step) -> step.write(out.writeByte(RESTORE));
      case Definition.Drop drop ->
          out.writeByte(DROP)
              .writeList(drop.names(), (name, to) -> to.writeString(name))
              .writeString(drop.kind().name())
              .writeBoolean(drop.ifExists())
              .writeBoolean(drop.cascade());
    }
  }

  public static Definition read(WireReader in) {
    byte tag = in.readByte();
    return switch (tag) {
      case CREATE_TABLE -> new Definition.Create(readTable(in), in.readBoolean());
      case CREATE_VIEW -> new Definition.Create(readView(in), in.readBoolean());
      case REPLACE ->
          new Definition.Replace(
              in.readList(DefinitionCodec::readView), in.readList(RelationId::read));
      case FUNCTION -> readFunction(in);
      case REPLACE_UNDER_VIEWS ->
          new Definition.ReplacePlain(
              ((Definition.ReplacePlain) read(in)).view(), in.readList(DefinitionCodec::readView));
      case CREATE_PLAIN, CREATE_PLAIN_IN_READERS_ZONE ->
          new Definition.Create(readPlain(in, tag == CREATE_PLAIN, SqlFunction.Traits.NONE), false);
      case REPLACE_PLAIN, REPLACE_PLAIN_IN_READERS_ZONE ->
          new Definition.ReplacePlain(readPlain(in, tag == REPLACE_PLAIN, SqlFunction.Traits.NONE));
      case MIGRATE -> new Definition.Migrate(Migration.read(in));
      case ALTER ->
          new Definition.Alter(in.readString(), in.readBoolean(), in.readList(Alteration::read));
      case CHANGE_TABLES ->
          new Definition.ChangeTables(
              in.readList(from ->
                  new Definition.ChangeTables.Dropped(RelationId.read(from), from.readBoolean())),
              in.readList(DefinitionCodec::readAltered));
      case UNCOMMITTED -> new Definition.Uncommitted(read(in), StagedName.read(in));
      case ROLLBACK -> new Definition.Rollback(in.readList(StagedName::read));
      case PREPARE -> new Definition.Prepare((Definition.Batch) read(in));
      case BATCH, SCOPED_BATCH ->
          new Definition.Batch(
              in.readList(StagedName::read),
              in.readList(DefinitionCodec::read),
              in.readInts(),
              in.readList(StagedName::read).stream().findFirst(),
              in.readList(DefinitionCodec::readAltered),
              tag == BATCH ? CommitScope.NONE : CommitScope.read(in));
      case ACCESS -> new Definition.ChangeAccess(AccessChange.read(in));
      case CONNECTOR -> new Definition.ChangeConnector(ConnectorChange.read(in));
      case RESTORE -> new Definition.Restore(RestoreStep.read(in));
      case DROP ->
          new Definition.Drop(
              in.readList(WireReader::readString),
              Relation.Kind.valueOf(in.readString()),
              in.readBoolean(),
              in.readBoolean());
      default -> throw new MalformedException("unknown kind of definition " + tag);
    };
  }

  private static void writeAltered(Definition.ChangeTables.Altered alter, WireWriter out) {
    out.writeInt(alter.table().number()).writeList(alter.actions(), Alteration::write);
  }

  private static Definition.ChangeTables.Altered readAltered(WireReader in) {
    return new Definition.ChangeTables.Altered(RelationId.read(in), in.readList(Alteration::read));
  }

  /** A relation as the catalog has it. */
  public static void writeRelation(Relation relation, WireWriter out) {
    write(new Definition.Create(relation, false), out);
    out.writeInt(relation.id().number())
        .writeInt(relation.queryVersion())
        .writeInt(relation.origin().number());
  }

  public static Relation readRelation(WireReader in) {
    Relation unnumbered = ((Definition.Create) read(in)).relation();
    RelationId id = RelationId.read(in);
    int queryVersion = in.readInt();
    RelationId origin = RelationId.read(in);
    return switch (unnumbered) {
      case Relation.Table table -> table.withId(id);
      case Relation.PlainView view -> view.withId(id);
      case Relation.View view ->
          new Relation.View(
              id,
              view.name(),
              view.fields(),
              view.key(),
              queryVersion,
              origin,
              view.text(),
              view.query(),
              view.planVersion(),
              view.order());
    };
  }

  private static Relation readTable(WireReader in) {
    return new Relation.Table(
        Relation.UNASSIGNED,
        in.readString(),
        in.readList(Field::read),
        in.readInts(),
        RelCodec.readExpressions(in),
        TableOptions.read(in));
  }

  private static void writeView(Relation.View view, WireWriter out) {
    boolean hasPolicy = view.text().failedRows() != FailedRowPolicy.MAY_SPREAD;
    out.writeInt(view.id().number())
        .writeString(view.name())
        .writeList(view.fields(), Field::write)
        .writeByte(
            HAS_PLAN_VERSION
                | HAS_ZONE_RULES
                | (view.key().isPresent() ? HAS_KEY : 0)
                | (view.order().isEmpty() ? 0 : HAS_ORDER)
                | (view.text().unmasked().isEmpty() ? 0 : HAS_UNMASKED)
                | (view.text().index().isEmpty() ? 0 : IS_INDEX)
                | (hasPolicy ? HAS_FAILED_ROW_POLICY : 0))
        .writeInt(view.planVersion());
    view.key().ifPresent(out::writeInts);
    out.writeString(view.sql())
        .writeString(view.text().zone().getId())
        .writeList(view.text().inputs(), DefinitionCodec::writeInput)
        .writeList(view.plainViews(), (id, to) -> to.writeInt(id.number()))
        .writeLong(view.text().zoneRules());
    if (!view.text().unmasked().isEmpty()) {
      out.writeList(view.text().unmasked(), UnmaskedRead::write);
    }
    view.text().index().ifPresent(index -> index.write(out));
    if (hasPolicy) {
      out.writeEnum(view.text().failedRows());
    }
    RelCodec.write(view.query(), out);
    if (!view.order().isEmpty()) {
      out.writeList(view.order(), RelCodec::writeSortKey);
    }
  }

  private static Relation.View readView(WireReader in) {
    RelationId id = new RelationId(in.readInt());
    String name = in.readString();
    List<Field> fields = in.readList(Field::read);
    byte flags = in.readByte();
    int planVersion =
        (flags & HAS_PLAN_VERSION) == 0 ? Relation.View.FIRST_PLAN_VERSION : in.readInt();
    if (planVersion > Relation.View.PLAN_VERSION) {
      throw new MalformedException("unknown plan version " + planVersion);
    }
    return new Relation.View(
            id,
            name,
            fields,
            (flags & HAS_KEY) != 0 ? Optional.of(in.readInts()) : Optional.empty(),
            new Relation.View.Text(
                in.readString(),
                ZoneId.of(in.readString()),
                in.readList(DefinitionCodec::readInput),
                in.readList(from -> new RelationId(from.readInt())),
                (flags & HAS_ZONE_RULES) == 0 ? ZoneRuleDigest.NONE : in.readLong(),
                (flags & HAS_UNMASKED) == 0 ? List.of() : in.readList(UnmaskedRead::read),
                (flags & IS_INDEX) == 0 ? Optional.empty() : Optional.of(Index.read(in)),
                (flags & HAS_FAILED_ROW_POLICY) == 0
                    ? FailedRowPolicy.MAY_SPREAD
                    : in.readEnum(FailedRowPolicy.class)),
            RelCodec.read(in))
        .withPlanVersion(planVersion)
        .sortedBy((flags & HAS_ORDER) == 0 ? List.of() : in.readList(RelCodec::readSortKey));
  }

  private static boolean hasTraits(Relation.PlainView view) {
    return !view.traits().equals(SqlFunction.Traits.NONE);
  }

  private static void writeFunction(Relation.PlainView view, boolean replaces, WireWriter out) {
    out.writeByte(FUNCTION)
        .writeBoolean(replaces)
        .writeBoolean(view.traits().isQuoted())
        .writeBoolean(view.traits().isVolatile());
    writePlain(view, out);
  }

  private static Definition readFunction(WireReader in) {
    boolean replaces = in.readBoolean();
    Relation.PlainView view =
        readPlain(in, false, new SqlFunction.Traits(in.readBoolean(), in.readBoolean()));
    return replaces ? new Definition.ReplacePlain(view) : new Definition.Create(view, false);
  }

  private static void writePlain(Relation.PlainView view, WireWriter out) {
    out.writeString(view.name())
        .writeList(view.fields(), Field::write)
        .writeString(view.sql())
        .writeString(view.zone().getId())
        .writeList(view.inputs(), DefinitionCodec::writeInput);
  }

  private static Relation.PlainView readPlain(
      WireReader in, boolean keepsZone, SqlFunction.Traits traits) {
    return new Relation.PlainView(
        Relation.UNASSIGNED,
        in.readString(),
        in.readList(Field::read),
        in.readString(),
        ZoneId.of(in.readString()),
        keepsZone,
        in.readList(DefinitionCodec::readInput),
        traits);
  }

  /** The complement of the id says that what migrations need follows, which format 6 lacked. */
  private static void writeInput(Relation.PlainView.Input input, WireWriter out) {
    boolean isPlain =
        input.equals(new Relation.PlainView.Input(input.name(), input.id(), input.columns(), 0));
    out.writeString(input.name())
        .writeInt(isPlain ? input.id().number() : ~input.id().number())
        .writeList(input.columns(), (column, to) -> to.writeString(column));
    if (!isPlain) {
      out.writeString(input.writtenName())
          .writeList(input.writtenColumns(), (column, to) -> to.writeString(column))
          .writeLong(input.boundAt());
    }
  }

  private static Relation.PlainView.Input readInput(WireReader in) {
    String name = in.readString();
    int id = in.readInt();
    List<String> columns = in.readList(WireReader::readString);
    return id >= 0
        ? new Relation.PlainView.Input(name, new RelationId(id), columns, 0)
        : new Relation.PlainView.Input(
            name,
            new RelationId(~id),
            columns,
            in.readString(),
            in.readList(WireReader::readString),
            in.readLong());
  }
}

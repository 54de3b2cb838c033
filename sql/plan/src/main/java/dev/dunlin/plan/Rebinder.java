package dev.dunlin.plan;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * Gives materialized views the plans that their texts have today. Any thread may call. It is a
 * service, since the engine needs it and knows no SQL.
 */
public interface Rebinder {
  static Rebinder load() {
    return ServiceLoader.load(Rebinder.class).findFirst().orElseThrow();
  }

  /**
   * What has come of one view.
   *
   * @param view under its own id. It has its old plan if there is a refusal
   * @param refusal why its text is no longer accepted
   */
  record Rebound(Relation.View view, Optional<String> refusal) {
    public void write(WireWriter out) {
      DefinitionCodec.writeRelation(view, out);
      out.writeList(refusal.stream().toList(), (text, to) -> to.writeString(text));
    }

    public static Rebound read(WireReader in) {
      return new Rebound(
          (Relation.View) DefinitionCodec.readRelation(in),
          in.readList(WireReader::readString).stream().findFirst());
    }
  }

  /** Each view comes after those that it reads, and all that read any of them are there. */
  List<Rebound> bindAgain(List<Relation.View> views, Catalog catalog);

  /** What the statement that gave this next version of a view comes to now. It may throw. */
  Definition.Replace replaceAgain(Relation.View next, Catalog catalog);
}

package dev.dunlin.engine.api;

/** Passes every call on, for a subclass that changes a few. */
public abstract class ForwardingDatabase extends CompositeDatabase {
  private final Database inner;

  protected ForwardingDatabase(Database inner) {
    this.inner = inner;
  }

  @Override
  protected final DatabaseWrites writePart() {
    return inner;
  }

  @Override
  protected final DatabaseReads readPart() {
    return inner;
  }

  @Override
  protected final DatabaseAdmin adminPart() {
    return inner;
  }
}

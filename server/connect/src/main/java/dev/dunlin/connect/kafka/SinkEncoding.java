package dev.dunlin.connect.kafka;

import dev.dunlin.connect.registry.RegistryException;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;

/** How a sink writes its keys and values. Any thread may call. */
interface SinkEncoding {
  String VERSION = "_version";
  String QUERY_VERSION = "_query_version";
  String OP = "_op";

  /** Encodes rows on one thread. */
  interface Encoder extends AutoCloseable {
    byte[] key(Batch rows, int row);

    /** An error that stands alone replaces no row, so it must not have the key of one. */
    byte[] errorKey(Batch rows, int row);

    byte[] value(Changes changes, int row, String op);

    @Override
    void close();
  }

  /** How a key in the topic stands to those that are written now. */
  enum KeyForm {
    SAME,
    /** A consumer that decodes it may get the key of a row which has other bytes now. */
    ALIKE,
    UNRELATED
  }

  /** For Avro this registers the schemas, and so blocks. */
  static SinkEncoding of(Connector sink, Relation relation) {
    Relation shown = DroppedColumns.hiddenIn(relation);
    try {
      return sink.format().equals("avro")
          ? new AvroEncoding(sink, shown)
          : new JsonEncoding(sink, shown);
    } catch (RegistryException failure) {
      throw failure.forClient();
    }
  }

  Encoder newEncoder();

  /** A key that no row or error has. */
  byte[] resetKey();

  /** Every row's key begins so. Under another prefix, the same key would have other bytes. */
  byte[] keyPrefix();

  /** For a key that has the {@link #keyPrefix}, which may tell all. */
  default KeyForm formOf(byte[] keyBytes) {
    return KeyForm.SAME;
  }

  /** What decides the bytes of the keys, besides the relation's columns. */
  String layout();
}

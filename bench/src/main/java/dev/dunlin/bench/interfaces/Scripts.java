package dev.dunlin.bench.interfaces;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;

/** What {@code dunlin sql -f} does with the bytes of a file. */
public interface Scripts {
  /** Says whether the script had no error. */
  boolean run(String address, byte[] script, OutputStream output) throws IOException, SQLException;
}

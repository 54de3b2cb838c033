package dev.dunlin.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.plan.HiddenTables;
import dev.dunlin.plan.SavedCatalog;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/** Writes and reads the files of one backup, and refuses those that are missing or damaged. */
final class BackupFiles {
  private static final int FORMAT = 1;
  private static final String STARTED = "started";
  private static final String MANIFEST = "manifest";
  private static final Pattern SIGNED =
      Pattern.compile("dunlin backup (\\d{1,9}) (\\p{XDigit}{64})\n(.*)", Pattern.DOTALL);
  private static final JsonMapper JSON = new JsonMapper();

  private final Place place;

  BackupFiles(Place place) {
    this.place = place;
  }

  void requireEmpty() {
    if (!place.isEmpty()) {
      throw new BackupException(
          place.read(MANIFEST).isPresent()
              ? "%s holds a backup already. Give each backup a place of its own".formatted(place)
              : "%s is not empty. A backup needs a new or empty place".formatted(place));
    }
  }

  /** Of two backups that start in one place, only one gets past this. */
  void start(String id) {
    place.create(STARTED, "dunlin backup %s\n".formatted(id).getBytes(UTF_8));
  }

  BackupManifest.Entry writeCatalog(Bytes encoded) {
    return write("catalog", encoded.array(), 0);
  }

  BackupManifest.Entry writeData(int number, List<BackupBlock> blocks) {
    return write(
        "data-%06d".formatted(number),
        WireWriter.encode(out -> out.writeList(blocks, BackupBlock::write)),
        blocks.stream().mapToLong(BackupFiles::rowsIn).sum());
  }

  /** Call once all other files are saved. */
  void finish(BackupManifest manifest) {
    String json = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(manifest) + "\n";
    place.create(
        MANIFEST,
        "dunlin backup %d %s\n%s".formatted(FORMAT, signature(FORMAT, json), json).getBytes(UTF_8));
  }

  BackupManifest readManifest() {
    byte[] bytes =
        place
            .read(MANIFEST)
            .orElseThrow(() ->
                new BackupException(
                    place.read(STARTED).isPresent()
                        ? "the backup at %s is unfinished: it has no manifest".formatted(place)
                        : "there is no backup at " + place));
    Matcher signed = SIGNED.matcher(new String(bytes, UTF_8));
    if (!signed.matches()
        || !signature(Integer.parseInt(signed.group(1)), signed.group(3)).equals(signed.group(2))) {
      throw damaged(MANIFEST, "does not match its checksum");
    }
    if (Integer.parseInt(signed.group(1)) != FORMAT) {
      throw ofLaterRelease("it has format " + signed.group(1));
    }
    return JSON.readValue(signed.group(3), BackupManifest.class);
  }

  SavedCatalog readCatalog(BackupManifest manifest) {
    return read(manifest.catalog(), SavedCatalog::read);
  }

  List<BackupBlock> readData(BackupManifest.Entry entry) {
    return read(entry, in -> in.readList(BackupBlock::read));
  }

  /** The rows that a user would count. */
  static long rowsIn(BackupBlock block) {
    return block.kind() == BackupBlock.Kind.ROWS && !HiddenTables.has(new RelationId(block.owner()))
        ? block.rowCount()
        : 0;
  }

  private BackupManifest.Entry write(String name, byte[] contents, long rows) {
    place.create(name, contents);
    return new BackupManifest.Entry(name, contents.length, sha256(contents), rows);
  }

  private <T> T read(BackupManifest.Entry entry, Function<WireReader, T> decode) {
    byte[] bytes = place.read(entry.name()).orElseThrow(() -> damaged(entry.name(), "is missing"));
    if (bytes.length != entry.bytes()) {
      throw damaged(
          entry.name(), "has %d bytes in place of %d".formatted(bytes.length, entry.bytes()));
    }
    if (!sha256(bytes).equals(entry.sha256())) {
      throw damaged(entry.name(), "does not match its checksum");
    }
    try {
      return decode.apply(new WireReader(bytes));
    } catch (MalformedException unknown) {
      // The bytes are as they were written.
      throw ofLaterRelease("its file %s has an %s".formatted(entry.name(), unknown.getMessage()));
    }
  }

  private BackupException damaged(String name, String how) {
    return new BackupException(
        "the backup at %s is damaged: its file %s %s".formatted(place, name, how));
  }

  private BackupException ofLaterRelease(String sign) {
    return new BackupException(
        "the backup at %s needs a later release of Dunlin: %s".formatted(place, sign));
  }

  /** It covers the format too, so that a damaged number does not pass for a later release's. */
  private static String signature(int format, String json) {
    return sha256((format + "\n" + json).getBytes(UTF_8));
  }

  private static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}

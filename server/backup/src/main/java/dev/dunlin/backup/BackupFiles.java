package dev.dunlin.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.plan.SavedCatalog;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Writes and reads single files of a place, and refuses those that are missing or damaged. */
final class BackupFiles {
  /** Format 1 has a count of rows for each file, which nothing needs. */
  static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  private static final int FORMAT = 2;
  private static final Pattern SIGNED =
      Pattern.compile("dunlin backup (\\d{1,9}) (\\p{XDigit}{64})\n(.*)", Pattern.DOTALL);

  final Place place;

  BackupFiles(Place place) {
    this.place = place;
  }

  static byte[] encode(BackupManifest manifest) {
    String json = JSON.writeValueAsString(manifest) + "\n";
    return "dunlin backup %d %s\n%s"
        .formatted(FORMAT, signature(FORMAT, json), json)
        .getBytes(UTF_8);
  }

  BackupManifest decodeManifest(String name, byte[] bytes) {
    Matcher signed = SIGNED.matcher(new String(bytes, UTF_8));
    if (!signed.matches()
        || !signature(Integer.parseInt(signed.group(1)), signed.group(3)).equals(signed.group(2))) {
      throw damaged(name, "does not match its checksum");
    }
    if (Integer.parseInt(signed.group(1)) > FORMAT) {
      throw ofLaterRelease("it has format " + signed.group(1));
    }
    return JSON.readValue(signed.group(3), BackupManifest.class);
  }

  /**
   * Saves some bytes for a backup, unless the place has them already.
   *
   * @param earlier files of the backup before, by their checksums
   * @param sentBytes counts what it writes
   */
  BackupManifest.Entry save(
      int backup,
      byte[] contents,
      Map<String, BackupManifest.Entry> earlier,
      AtomicLong sentBytes) {
    String sha256 = sha256(contents);
    BackupManifest.Entry known = earlier.get(sha256);
    // A rule of the bucket or a careless hand may have deleted it.
    if (known != null && place.length(known.name()).equals(OptionalLong.of(contents.length))) {
      return known;
    }
    String name = Repository.dataName(backup, sha256);
    place.put(name, contents);
    sentBytes.addAndGet(contents.length);
    return new BackupManifest.Entry(name, contents.length, sha256);
  }

  SavedCatalog readCatalog(BackupManifest manifest) {
    return read(manifest.catalog(), SavedCatalog::read);
  }

  void check(BackupManifest.Entry entry) {
    var _ = read(entry, WireReader::remaining);
  }

  <T> T read(BackupManifest.Entry entry, Function<WireReader, T> decode) {
    byte[] bytes = place.read(entry.name()).orElseThrow(() -> missing(entry.name()));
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

  BackupException missing(String name) {
    return damaged(name, "is missing");
  }

  BackupException damaged(String name, String how) {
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

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Prints a recording for watch.py, far faster than `jfr print`. Each line is a JSON list of an
 * event's time, its type, and its fields or else its length. Times are in microseconds.
 */
final class PrintEvents {
  private static final Map<String, List<String>> FIELDS =
      Map.of(
          "dunlin.EpochStep", List.of("epoch", "step", "route"),
          "dunlin.Hop", List.of("epoch", "route", "hop", "step", "who", "place", "amount"),
          "dunlin.Message", List.of("kind", "bytes", "standsFor"));

  private PrintEvents() {}

  static void main(String[] arguments) throws IOException {
    var out = new BufferedWriter(new OutputStreamWriter(System.out));
    try (var file = new RecordingFile(Path.of(arguments[0]))) {
      while (file.hasMoreEvents()) {
        out.write(line(file.readEvent()));
      }
    }
    out.flush();
  }

  private static String line(RecordedEvent event) {
    String type = event.getEventType().getName();
    long micros = ChronoUnit.MICROS.between(Instant.EPOCH, event.getStartTime());
    StringBuilder line = new StringBuilder("[" + micros + ",\"" + type + "\"");
    for (String field : FIELDS.getOrDefault(type, List.of())) {
      Object value = event.getValue(field);
      line.append(',').append(value instanceof String text ? '"' + text + '"' : value);
    }
    if (!FIELDS.containsKey(type)) {
      line.append(',').append(event.getDuration().toNanos() / 1000);
    }
    return line.append("]\n").toString();
  }
}

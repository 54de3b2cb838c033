package dev.dunlin.chaos.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The events of a run, in the order in which they were recorded. */
public record History(List<Event> events) {
  /** The file's first line. Each later line is one event. */
  static final String HEADER = "{\"format\":\"dunlin-chaos-history\",\"version\":1}";

  static final JsonMapper JSON = JsonMapper.builder().build();

  public static History read(Path file) throws IOException {
    try (BufferedReader in = Files.newBufferedReader(file)) {
      if (!HEADER.equals(in.readLine())) {
        throw new IOException(file + " is not a history, or is from another version of Dunlin");
      }
      return new History(in.lines().map(line -> JSON.readValue(line, Event.class)).toList());
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  public <T extends Event> List<T> all(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** The saved writes, in the order of their acknowledgments. */
  public List<Event.Write> saved() {
    return all(Event.Write.class).stream()
        .filter(write -> write.outcome() == Outcome.SAVED)
        .sorted(Comparator.comparingLong(Event.Write::answered))
        .toList();
  }

  /** What each subscriber was given. */
  public Collection<List<Event.Received>> feeds() {
    return all(Event.Received.class).stream()
        .collect(Collectors.groupingBy(Event.Received::client, TreeMap::new, Collectors.toList()))
        .values();
  }
}

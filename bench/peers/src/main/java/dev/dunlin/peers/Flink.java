package dev.dunlin.peers;

import dev.dunlin.brokers.Jvm;
import dev.dunlin.core.Lists;
import dev.dunlin.peers.flink.FlinkHost;
import dev.dunlin.peers.flink.Plan;
import dev.dunlin.peers.flink.Progress;
import dev.dunlin.peers.flink.Sample;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** This side of a {@link FlinkHost}. */
final class Flink implements AutoCloseable {
  private final Jvm jvm;
  private final ObjectOutputStream out;
  private final ObjectInputStream in;

  Flink(Path folder, List<String> javaOptions) throws IOException {
    jvm = Jvm.start(folder, "flink", Lists.concat(javaOptions, List.of(FlinkHost.class.getName())));
    out = new ObjectOutputStream(jvm.process().getOutputStream());
    try {
      in = new ObjectInputStream(jvm.process().getInputStream());
    } catch (IOException _) {
      throw jvm.failure();
    }
  }

  void start(Plan plan) throws IOException {
    ask(plan);
  }

  Progress progress() throws IOException {
    return (Progress) ask(FlinkHost.Request.PROGRESS);
  }

  /** Ends the job, and gives the samples by query. */
  @SuppressWarnings("unchecked")
  Map<String, Sample> stop() throws IOException {
    return (Map<String, Sample>) ask(FlinkHost.Request.STOP);
  }

  double cpuSeconds() throws IOException {
    return jvm.cpuSeconds();
  }

  @Override
  public void close() {
    jvm.close();
  }

  private Object ask(Object request) throws IOException {
    try {
      out.writeObject(request);
      out.flush();
      return in.readObject();
    } catch (IOException | ClassNotFoundException _) {
      throw jvm.failure();
    }
  }
}

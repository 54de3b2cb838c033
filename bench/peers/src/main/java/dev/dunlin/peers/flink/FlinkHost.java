package dev.dunlin.peers.flink;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.HashMap;
import java.util.Properties;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ConfigurationUtils;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.TableEnvironment;

/**
 * A process that does nothing but run Flink, so that its CPU time is Flink's. It reads a {@link
 * Plan} and then {@link Request}s from its standard input, and answers each on its standard output.
 */
public final class FlinkHost {
  /** What may be asked while a plan runs. */
  public enum Request {
    /** The answer is a {@link Progress}. */
    PROGRESS,
    /** The answer is a map of {@link Sample}s by query. Another plan may follow. */
    STOP
  }

  private FlinkHost() {}

  public static void main(String[] args) throws Exception {
    // Flink's threads would outlive a failure here.
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, failure) -> {
          failure.printStackTrace(System.err);
          Runtime.getRuntime().halt(1);
        });
    ObjectOutputStream out = new ObjectOutputStream(System.out);
    out.flush();
    System.setOut(System.err);
    ObjectInputStream in = new ObjectInputStream(System.in);
    while (true) {
      JobClient job = start((Plan) in.readObject());
      var result = job.getJobExecutionResult();
      do {
        // Throws if the job has failed.
        result.getNow(null);
        answer(out, new Progress(PlainRows.ROWS_READ.sum(), SampleSink.CHANGES.sum()));
      } while (in.readObject() == Request.PROGRESS);
      job.cancel().join();
      result.exceptionally(_ -> null).join();
      answer(out, new HashMap<>(SampleSink.SAMPLES));
    }
  }

  private static JobClient start(Plan plan) throws IOException {
    PlainRows.ROWS_READ.reset();
    SampleSink.SAMPLES.clear();
    plan.checked().forEach(name -> SampleSink.SAMPLES.put(name, new Sample()));
    TableEnvironment flink = TableEnvironment.create(configure(plan));
    plan.definitions().forEach(flink::executeSql);
    StatementSet set = flink.createStatementSet();
    plan.selects()
        .forEach((name, select) -> {
          TableDescriptor.Builder sink =
              plan.checked().contains(name)
                  ? TableDescriptor.forConnector(SampleSink.NAME).option(SampleSink.QUERY, name)
                  : TableDescriptor.forConnector("blackhole");
          set.addInsert(sink.build(), flink.sqlQuery(select));
        });
    // Shows Flink's plan, and changes no speed. It is off because the plan is long. Turn it on
    // when tuning Flink, as in journal/tuning-the-peer.md.
    if (Boolean.getBoolean("explain")) {
      System.err.println(set.explain());
    }
    return set.execute().getJobClient().orElseThrow();
  }

  private static Configuration configure(Plan plan) throws IOException {
    Properties settings = new Properties();
    try (InputStream in = requireNonNull(FlinkHost.class.getResourceAsStream("flink.properties"))) {
      settings.load(in);
    }
    settings.putAll(plan.settings());
    return ConfigurationUtils.createConfiguration(settings);
  }

  private static void answer(ObjectOutputStream out, Object answer) throws IOException {
    out.writeObject(answer);
    out.flush();
  }
}

package dev.dunlin.connect.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ProgressReportsTest {
  private final List<Progress> saved = new ArrayList<>();
  private final ProgressReports reports =
      new ProgressReports(
          List.of(Progress.none(1, 0)),
          () -> 1,
          rows -> CompletableFuture.completedFuture(saved.addAll(rows)));

  @Test
  void aReaderThatWasReplacedCannotReportOverItsSuccessor() {
    var _ = reports.sendLast();
    assertThat(reports.send().state()).isNotEqualTo(Future.State.SUCCESS);
    assertThat(saved).hasSize(1);
  }

  @Test
  void aBlockedReaderShowsAsStalledUntilItGoesOn() throws InterruptedException {
    var _ = reports.send();
    for (int look = 0; look < 2 * ProgressReports.SILENT_LOOKS_MAX; look++) {
      reports.watch();
    }
    Thread.sleep(ProgressReports.REPORT_MILLIS + 1);
    reports.sendIfDue();
    reports.watch();
    assertThat(saved).extracting(Progress::stalled).containsExactly(false, true, false);
  }
}

package dev.dunlin.serve.direct;

import dev.dunlin.engine.api.Backups;
import java.util.ServiceLoader;

/**
 * The parts of a backup or a restore in which a node writes or reads the files itself. It is a
 * service, since the code for those files depends on this module.
 */
public interface BackupJobs {
  static BackupJobs load() {
    return ServiceLoader.load(BackupJobs.class).findFirst().orElseThrow();
  }

  /** Blocks until the job is done, or its thread is interrupted. */
  String run(String order, Backups backups);
}

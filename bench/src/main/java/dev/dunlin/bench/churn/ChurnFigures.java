package dev.dunlin.bench.churn;

import dev.dunlin.bench.load.Waits;
import java.util.List;

/**
 * What the churn scenario did after the warm-up.
 *
 * @param creates the times from sending a statement until it returned, and so was live
 * @param skipped the changes that fell due while too many were under way
 * @param kills each with the phase that its replace was in
 * @param problems the changes and restarts that failed
 */
public record ChurnFigures(
    Waits creates,
    Waits replaces,
    long drops,
    long skipped,
    int nodesKilled,
    List<Phase> kills,
    List<String> problems) {}

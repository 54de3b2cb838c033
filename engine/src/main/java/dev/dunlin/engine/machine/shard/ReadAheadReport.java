package dev.dunlin.engine.machine.shard;

import java.util.List;

/**
 * How far a shard has read ahead of a scan's cursor. It only advises the size of the next step.
 *
 * @param tag that of the {@linkplain dev.dunlin.dataflow.Scan.OfTable scan}
 * @param readTo a step up to here would read nothing from the files
 * @param wantedRows about how many of the shard's rows the scan gives in a whole turn
 * @param cheapFeeds those that want few of these rows, and may go ahead
 */
public record ReadAheadReport(long tag, long readTo, double wantedRows, List<Integer> cheapFeeds) {}

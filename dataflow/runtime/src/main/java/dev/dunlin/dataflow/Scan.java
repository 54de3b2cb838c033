package dev.dunlin.dataflow;

import dev.dunlin.core.Arc;
import dev.dunlin.core.RelationId;
import java.util.Set;

/**
 * A pass over one operator's rows, which all the builds that read them share.
 *
 * @param cursor how far it has got, in which {@link #TURN} is all rows once
 * @param end where the last of its builds will have all rows
 * @param tables those that its rows come from
 * @param amplified whether its rows come from or go to a join that can multiply them
 */
public record Scan(int operator, long cursor, long end, Set<RelationId> tables, boolean amplified) {
  public static final long TURN = Arc.TURN;
}

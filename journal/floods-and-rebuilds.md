# Floods and rebuilds

Nine inputs ran every node out of heap, and again in each replay. All had one cause: a pass holds what it sends, and the bound on that covered only
some joins, in some epochs, for some views. [Builds](../docs/internals/backfill.md#halts-and-rebuilds) has the rule that replaced it.

| option | result |
|---|---|
| Store kept rows in place, with a safer threshold | Not possible: a shadow cannot know its owner's choice, and a half's rows for its sibling are in no delivery |
| Send a large parcel in rounds | Not tried. The receiver, the parcels kept for a failover and the state tree all hold an epoch whole too |
| One bound of a share of the heap, plus the pass's input | Two views over one write of wide rows were flooded in `BoundsTest`. A table's changes now count four times |
| Weigh from a sample of 16 rows | Dropped unbuilt: one huge text is missed, or counted for a hundred rows, which would halt a view for nothing |
| Halt the largest targets until half the bound is left | Kept |

## Getting the views back

| option | result |
|---|---|
| Start the rebuild in the epoch of the suspension, as format 5 did | It fired once, and could share a halted join. Kept only to replay old logs |
| A logged order, once no halt lacks its suspension | Kept. It goes by the rules alone, so the next routing term carries on |
| Go live in the epoch of the last step | A flood in that step suspended the new view, whose rebuild did the same, with no end. A view that takes steps is now on trial until an epoch has passed |
| Retry with the shared join | A hot key floods it each time. A retry gets its own join, and scans the smallest table first |
| One scan for both sides of a table's join with itself | Each step revised all earlier rows, and the build failed. The many side's tap now starts a turn later |

Two equal joins can now both take readers. A planner that is read from a recap offers the newest, so the live one has to offer the older again when that goes.
Otherwise nodes would number operators differently. That acts only on joins of plan version 6, which a recap records, so a replay of format 5 numbers its operators as before.

## Checks

`CutAudit` compares what each copy of a shard has stored between two cuts. In 12 seeds of `KeptRowsTest` it found 0 to 52 stores in two copies, and none differed. Most operators there
halt at some time, and those are left out. Eight ordinary seeds passed it too. It is not part of every seed, and has not been tried on the code that stored rows in place.

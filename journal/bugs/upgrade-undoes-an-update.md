# The upgrade undid an acknowledged `UPDATE`

Found by a model that tried, on real nodes, each limit that the docs and the journal admitted.

**How it showed.** An `UPDATE` in the log's tail read a group that the next release refused, so its replay was rejected. One that cast `MSK` moved by an hour.

**Cause.** A replay computed logged expressions with today's functions.

**Fix.** A write is replayed under the `Meaning` of the release that logged it. The level tells format 6 from the others, and the roster remembers the last stamp of format 4.

**Test.** `UpgradesTest`, on folders that the released builds wrote. Their table `hosts` has three updates that the releases answer differently.

**Cost and what else was tried.** One more number in the roster, and a few old branches in functions. New names for changed functions were dropped: formats 4 and 5 already share one name for two meanings, so accepting the old one would have saved writes that format 5 refused.

# A plain view ignored its reader's zone

**How it showed.** `CREATE VIEW days AS SELECT at::date ...` gave the author's days to a reader in New York.

**Cause.** Plain views were bound in their stored zone, like materialized ones, which need one.

**Fix.** A plain view is bound in its reader's zone unless it names one. PostgreSQL reads a quoted `timestamptz` once, at `CREATE`, so the author's zone is still stored, for `SessionZone.ofLiterals`.
An earlier release did not record whether the zone was named, so its plain views keep theirs. To move them would have changed the days of those that did name one.

**Test.** `TimeZonesTest.aPlainViewComputesInItsReadersZoneAndKeepsItsLiterals`, against PostgreSQL.

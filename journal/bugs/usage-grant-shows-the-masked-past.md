# A grant of `USAGE` shows the masked past

**Found by** an independent tester (a model) of users and grants.

**How it showed.** An analyst had `SELECT` on a view, and no `USAGE` of its schema. The view was replaced to mask card numbers, and then she got `USAGE`. `SUBSCRIBE ... AFTER` gave her whole numbers. An idle subscription also slept through a revoke of `USAGE`.

**Cause.** Only grants on relations had dates.

**Fix.** After each change of the catalog, `OpenedRelations` compares who could reach each relation before and after, and stores the position for those who newly can. No grant counts from earlier. That also covers `SET SCHEMA`, a schema's new owner, `pg_write_all_data` and uploads, and from level 8 it takes the place of `ReopenedViews`.

Two simpler ways were thought through and not built. A new date on the grant itself would end everybody's subscriptions when the grant is to `PUBLIC`. A date on the schema's grant would miss `SET SCHEMA` and the powers.

**Tests.** The first three of `RightsOnTheWayTest`, and `AccessRulesTest.theDateOfAGrantOfUsageOutlivesACatalogSnapshot`.

**Cost.** A new field in catalog snapshots. Each change of the catalog walks the inputs of all granted views. Not measured.

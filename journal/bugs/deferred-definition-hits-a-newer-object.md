# A deferred definition hit a newer or renamed object

**Found by** three independent testers (models): of the design, commits and a record of requests.

**How it showed.** A pending `DROP SCHEMA IF EXISTS ... CASCADE` took a schema that another session had made since. So did drops of columns, users and sinks, and grants. A pending `DROP` and another's `RENAME` both succeeded.

**Cause.** Only relations and users that existed were pinned, each by hand, and only the session checked them.

**Fix.** `NamedObject.allIn` lists a definition's names, in switches with no default. The commit carries what each stood for, or that it was free, and every node checks that as it applies the decision.
Names are looked up among the committed objects, before any step, so no number of a draft needs translating.

**Test.** `SerialDefinitionsTest.aDeferredDefinitionActsOnlyOnWhatItNamed`.

**Cost.** Some races that ended well now give `40001`, such as two transactions that drop one table.

# A table could be dropped from under a view's unused WITH

**Found by** an independent reviewer (a model) of the design.

**How it showed.** After the drop, migrations of unrelated tables gave `42P01`, and so did the reads of the view's owner.

**Cause.** Drops took a view's dependencies from its plan, while migrations and privileges took them from its text.

**Fix.** From level 8, drops count the text's inputs too, and a replace may not close a cycle through them. Migrations pass over a view that was damaged so, but it must be replaced before its owner can read it.

**Test.** `SerialDefinitionsTest.aViewDependsOnAllThatItsTextNames`.

**Cost.** None.

# A view's owner handed a table to whoever was granted her view

Found by a reviewer (a model) of what the manual admits.

**How it showed.** Ann's harmless view was granted to Bob. She replaced it with `SELECT number FROM cards`, and Bob read the cards.

**Cause.** Grants go by name, and a replace asked only about its author.

**Fix.** From level 6, an owner's replace is refused if the view, at any depth, reaches a sink or a user who may not read the new query's inputs.

**Test.** `UsersTest.anOwnerCannotGiveOthersNewRowsByAReplace`.

**Cost and what else was tried.** Such replaces need an administrator. The first try refused every replace of a granted view. An older test showed that this stops analysts who share views over tables that they all may read.

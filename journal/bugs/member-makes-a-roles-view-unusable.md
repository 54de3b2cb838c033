# A member makes her role's view unusable

**Found by** an independent tester (a model) of roles.

**How it showed.** A member replaced a view that her role owned with one over a table that only she could read. Nobody in the role could then read the view, or replace it back.

**Cause.** A view is read with its owner's rights. A replace checked the rights of its author and of the view's grantees, but not those of an owner who is neither.

**Fix.** Such a replace gets `42501`.

**Test.** `RolesTest.aMemberCannotMakeHerRolesViewReadWhatOnlySheMay`.

**Cost.** None that we know of. An administrator's replace is not checked, as before.

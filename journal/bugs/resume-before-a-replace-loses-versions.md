# A resume from before a replace gets none of its versions

**Found by** an independent tester (a model) of the fixes to views.

**How it showed.** A view changed while its subscriber was away, and was then replaced with other columns. `AFTER` gave `42804` at once. Q3 promises every earlier version first.

**Cause.** The name is bound to the newest view, whose columns the client is told. `Subscriber.checkResumable` then refuses any version with other columns.

**Fix.** Open. None was tried. The catalog would have to keep the former columns, and `SUBSCRIBE` be described by its version.

**Test.** `resume_before_a_replace_loses_versions`, which is expected to fail.

**Cost.** None yet.

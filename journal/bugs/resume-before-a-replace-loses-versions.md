# A resume from before a replace gets none of its versions

**Found by** an independent tester (a model) of the fixes to views.

**How it showed.** A view changed while its subscriber was away, and was then replaced with other columns. `AFTER` gave `42804` at once. Q3 promises every earlier version first.

**Cause.** The name is bound to the newest view, whose columns the client is told. `Subscriber.checkResumable` then refuses any version with other columns.

**Fix.** Open. The error now says which versions were left out. Two fixes were weighed against the code, and not built.

| option | |
|---|---|
| Send those versions, whose changes are kept | The catalog would have to store the former columns. A prepared `SUBSCRIBE ... AFTER $1` is described before its version is known, so it could not take them |
| Give `72000`, as for any gap | Sinks and `SubscriberMigrationsTest` rely on `42804` there, and it sends no more |

**Test.** `resume_before_a_replace_loses_versions`, which is expected to fail.

**Cost.** None yet.

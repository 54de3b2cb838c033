# A named repeat gets `42P01` once a table that it read is gone

**Found by** an independent tester (a model) of the fixes of named definitions.

**How it showed.** A named `CREATE TABLE AS` or `INSERT ... SELECT` was saved, and its source was dropped. The repeat got `42P01`, which says that nothing was saved. Nothing is made twice.

**Cause.** A statement is bound before its name is looked at.

**Fix.** Open, and not tried. A definition's answer needs no binding, so it could be looked up after such an error. A write's needs its table and the types of its `RETURNING`, and in the extended protocol the error comes at `Parse`, before the parameters that the name stands for.

**Test.** `repeat_fails_to_bind`, which is expected to fail.

# A column's schema is ignored

**How it showed.** By reading, just after schemas were added. In `FROM public.t WHERE EXISTS (SELECT FROM risk.t WHERE risk.t.n = public.t.n)`, both columns were those of the inner table. No release had this.

**Cause.** With one schema, the binder looked only at the table's name.

**Fix.** Each item of a `FROM` knows its schema. In a view's text, that is the one which it had when the text was written.

**Test.** The view `pairs` and the statements after it, in the script of `SchemasTest`.

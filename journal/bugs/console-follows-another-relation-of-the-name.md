# The console followed another relation than it read

**Found by** a fixer (a model) who read the code.

**How it showed.** A user had a schema of her own name, with a view named like one in `public`. `SELECT * FROM spend` gave hers, and `SUBSCRIBE spend` the other. A click on the public one in the list read hers.

**Cause.** The default `search_path` had become `"$user", public`. The console subscribes by a URL, in which a bare name is one in `public`, and it wrote the names of `public` without their schema.

**Fix.** It sends the default path with a bare name, and writes every name with its schema.

**Test.** The console's case "a bare name means one relation in SELECT and SUBSCRIBE", in Chromium, which failed without the fix. Two others now expect the schema in the editor's text.

**Cost.** Longer names in the editor.

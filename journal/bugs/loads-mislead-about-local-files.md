# Loads refused ordinary files, or saved their padding in silence

**Found by** two independent testers (models), of earlier fixes and of reports.

**How it showed.** `COPY` saved lines of commas as rows, and kept the space after each comma. `31.01.27` and `1 234,50` were refused, with errors that quoted a text which the file did not have. HTTP took neither option.

**Cause.** `COPY` follows PostgreSQL, and had no way to warn. `Notation` knew one form of each.

**Fix.** Both ways in warn, also of rounding and of dropped offsets. They do not refuse, since an exported row of NULLs must load again. `Notation` takes more forms, and its errors quote the file and name the option.
The tester's script then showed that `dunlin sql` dropped a `COPY`'s warnings. Generated variants of a CSV and a JSON file showed no silent misread, but unclear errors for a title line and for `1.0` as an integer.

**Test.** `OutsideValuesTest`.

**Cost.** A look at the first fields of each row. It was not measured.

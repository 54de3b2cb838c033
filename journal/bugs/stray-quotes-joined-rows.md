# Stray quotes joined rows

**How it showed.** An independent tester (a model) posted three lines of CSV, of which the first and the third had an inch mark, as in `PIZZA 12" DEAL`.
The answer was 200, and the table got one row, with the first line's id and the third's amount. `COPY` did the same.

**Cause.** The reader followed PostgreSQL, in which a quote anywhere in a field turns quoting on or off. So any two stray quotes pair up.
On one line they vanish from the value or join two fields, and on two lines they join rows. One in a header swallowed rows too.

**Fix.** `LineReader`, which reads CSV for `COPY`, `\copy` and HTTP alike, opens a quoted field only at the field's start or after blanks.
Any other quote is data. After a closing quote only blanks may follow. Otherwise the whole load is refused, with the row's line and the quote's.

**Test.** `CsvQuotesTest`, of whose 12 cases 10 failed before. `CopyFormatsTest` still compares random data with PostgreSQL,
which now gets the same values properly quoted by a regular expression that shares no code with the reader.

| other option | why not |
|---|---|
| Refuse every quote inside a field | Writers of CSV quote whole fields or nothing, so such a quote is data. The user would have to rewrite a file whose meaning is plain |
| Keep text after a closing quote, as Python does | `"BIG DEAL` on one line and `"SMALL DEAL` on a later one would still join rows |
| Refuse a quoted field whose lines look like rows | An address of two lines with commas looks so, and so may the output of `COPY TO` |

**What is left.** If one stray quote begins a field and the next one ends a field, the file is well-formed CSV, and no reader can tell. The manual says so.

Of 69 rewritten forms of one file, such as with other delimiters, titles and dates, none was misread over HTTP. `COPY` keeps a space after a delimiter, as PostgreSQL does.

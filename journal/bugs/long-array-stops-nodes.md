# An array was taken apart before its limit was checked

Found by an independent tester (a model) of careless load.

**How it showed.** A text of 10 MB under `string_to_table`, or a long `INT[]` in a `POST`, stopped nodes of 256 MB.

**Cause.** Each element became an object, and only the finished text was measured.

**Fix.** `ArrayText.Reader` gives one element at a time, and the text is measured as it grows. Casts and the functions of arrays take their elements that way. What needs them all at once counts them first.

**Test.** `LongArraysTest`, which was seen to fail. One split had allocated 1.3 GB.

**Cost.** An array that is too long, and has a bad element after the limit, gets `54000` in place of `22P02`.

# Ordinary CSV files were misread over HTTP

Found by an independent tester (a model) of the clients.

**How it showed.** Lines of bare commas became rows of NULLs, a space after each comma was stored, and a comma at each line's end was refused.

**Cause.** The reader had only `COPY`'s rules.

**Fix.** Over HTTP, the header decides: if it has a space after each delimiter, or one delimiter at its end, so may each line. A line with no values is refused alone. `COPY` keeps PostgreSQL's meanings.

**Test.** `HttpTest.csvMayHaveSpacesAndSpareCommas`.

**Cost and what else was tried.** A row of only NULLs must come as JSON. Skipping such lines would have dropped those rows in silence. `1.0` for an integer and `4 Jan 2027` are still refused, with the value in the message.

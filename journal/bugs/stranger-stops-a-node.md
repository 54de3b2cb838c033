# Somebody with no login stopped a node, or filled its log

Found by an independent tester (a model) of users and grants, as two bugs.

**How it showed.** 1,000 requests with 7,900 tiny headers each ran a node out of heap. A password of one soft hyphen gave `XX000` and a stack trace for each request.

**Cause.** Headers were bounded in bytes and not in number. SASLprep maps that password to nothing, and the library throws.

**Fix.** `FewHeaders` allows 100. Such a password is used as it is, as in PostgreSQL.

**Test.** `HttpsTest.aStrangersOddRequestsGetPlainRefusals`.

**Cost and what else was tried.** A request with more headers gets `400`.

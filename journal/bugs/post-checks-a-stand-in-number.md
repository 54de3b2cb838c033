# A `POST` checked the stand-in of a serial number

**Found by** two independent testers (models), of reports and of commits.

**How it showed.** With `id SERIAL CHECK (id BETWEEN 1 AND 999999)`, each row that left out `id` got `23514` for a number of 19 digits.

**Cause.** Bad rows are picked out before numbers are taken, since a repeat must get the numbers and refusals of its first try. The checks saw the stand-in.

**Fix.** The checks that read such a column wait until the numbers are taken, and their refusals are logged with the first try. A refused row leaves its number to the next. The first attempt tried them with NULL for the number, and so let one row that broke `parent < id` fail all the others.

**Test.** `IdentityTest.aPostedRowIsCheckedWithItsOwnNumber`.

**Cost.** None measured.

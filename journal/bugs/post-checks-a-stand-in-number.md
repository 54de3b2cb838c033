# A `POST` checked the stand-in of a serial number

**Found by** two independent testers (models), of reports and of commits.

**How it showed.** With `id SERIAL CHECK (id BETWEEN 1 AND 999999)`, each row that left out `id` got `23514` for a number of 19 digits.

**Cause.** Bad rows are picked out before numbers are taken, since a repeat must get the numbers and refusals of its first try. The checks saw the stand-in.

**Fix.** The checks that read such a column wait until the numbers are taken, and their refusals are logged with the first try. The first attempt tried them with NULL for the number, and so let one row that broke `parent < id` fail all the others.

**Test.** `IdentityTest.aPostedRowIsCheckedWithItsOwnNumber`.

**Cost.** None measured.

## One refused number refused all later rows

**Found by** a model, as a lead that had no script. With `CHECK (id <> 2)`, each row after the first got `23514`, since that fix left a refused row's number to the next.

**Fix.** The row uses its number up, as in PostgreSQL. A named write logs those gaps with its numbers. They cannot be worked out from its refusals, since a row that is bad for another reason takes no number.

**Test.** `IdentityTest.aPostedRowThatIsRefusedUsesUpItsNumber`, which was seen to fail. The first test expected a number to be passed on, and now expects PostgreSQL's numbers.

**Cost.** 20 bytes in a named write's record for each gap.

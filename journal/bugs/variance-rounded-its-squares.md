# A variance rounded its squares

**How it showed.** Over values with 16,383 decimals, the last digit of `variance` was one more than PostgreSQL's.

**Cause.** The squares were ordinary products, which keep at most that many decimals. The true result was just under a half, and the rounded one exactly a half.

**Fix.** Numbers with no fixed scale are squared by `exact_square`, and the numerator comes from `exact_spread`. Only the division rounds.

**Test.** The variance in `queries.sql`, against PostgreSQL.

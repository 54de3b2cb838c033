# Comparisons with PostgreSQL after the fixes

All ran on three cores of a busy machine.

## Large, skewed input under faults

An independent tester's program gave real nodes and PostgreSQL 15 the same writes, while views were created, replaced and dropped. It compared views, lookups and subscribers' copies at quiet points.
Each round had one fault: a kill, a clean stop, a cold start or one more node. The *miniature* runs used a build whose dataflow has tiny size limits.

| commit | size | seeds | rows written | views compared | findings |
|---|---|---|---|---|---|
| 16ed4831 | full | 9101 to 9103 | 3,859,209 | 606 | none |
| 16ed4831 | miniature | 9201 to 9204 | 169,085 | 505 | none |
| 5380c0f8 | full | 9302, 9305, 9308 | 3,196,994 | 424 | none |
| 5380c0f8 | miniature | 9301, 9303, 9304, 9306, 9307 | 245,706 | 728 | none |

## Random histories

`random-cases.sh` first gave no verdict: 60 of 83 seeds ended with "The connection attempt failed". In a second run the failures' cause was printed: the node had closed the connection during the login, which may take 10 s.
Twelve nodes and 64 histories shared three threads for all their sessions, and thread dumps showed about 200 sessions waiting for one. A real node with one core and 900 subscribers took 0.43 s at most for a login.
So the program now sizes itself by its cores, and prints a failure's cause.

| commit | seeds | cases | differences |
|---|---|---|---|
| 50281492 | 700000 to 700264 | 6,128 | none |
| d7e62950 | 810000 to 810113 | 2,623 | one |

In seed 810034 an `UPDATE` sets a column to a constant `to_char` that is too long for it. Dunlin gives `22001`, and PostgreSQL does not. By the text, that is the listed difference for a constant in `SET`, which PostgreSQL computes only for a row. The seed was not shrunk.

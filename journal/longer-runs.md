# The longer runs of the seeded tests

CI runs a few seeds of each test. These ran on four shared cores, while the code was still changing.

| test | how much | failures |
|---|---|---|
| `KeptRowsTest`, views that read the time | 32 seeds | [One bug](bugs/retries-of-a-build-take-the-same-steps.md), and none after its fix |
| its other seeded cases | 40 seeds, and 14 with three runners | none |
| `BackupRestoreTest` | 40 seeds | none |
| `FuzzTest` in `sql` | 2 million statements | none |
| `FuzzTest` in `node` | 5,000 rounds, a tenth of the manual's longer run | none |
| `RandomStatementsTest` | 200 rounds | none |
| `CarelessTest`, random statements | 20 seeds, with the usual time-out | none |
| random SQL against PostgreSQL | 653 cases | none |
| the simulator, from seed 104,000,000 | 828 seeds over all workloads, over half with guests. The last 187 were at `60203103e` | One, of the checker |

**The checker's failure.** Seed 104000506 with `--banking --guests` broke `ROSTERS_LEAVE_THE_REST_ALONE`. A new owner asked for a routing term, which is an excuse once an owner has changed.
But it was the first node to adopt that roster, and asked while it did so. The checker knew only the rosters whose adoption had ended. It now also looks at the asking node's own.

## Duplicates in the main code

A search for runs of six equal lines found about 25 pairs. Most are the fields of a record in its constructors and copies, or loops that are kept apart for speed.
Two were logic, and are now shared: three lists of the calls that only compare or choose, and two searches for the tables of stages. Six wrappers of a subscription still pass on the same calls each.

# Texts as dictionary codes

**Problem.** A payment has five short texts, and is copied, hashed, weighed and encoded a dozen times. On three nodes under 3,000 views, code for object columns took 2.5 µs of an event's 61.

## Options

| design | outcome |
|---|---|
| A dictionary for each batch, as in Arrow | Not built. A section has about 200 rows and a piece of a write 30 to 200, so every join of batches would merge dictionaries nearly as long as the rows |
| Texts of up to 7 bytes inside a long | Not built. `approved` has 8 |
| **One dictionary for the process** (`1a731196`) | A cell is two bytes, and batches join with one copy |

A text gets a code when a decoded column has four rows for each distinct value, at most 512 of those, and none over 30 bytes. All input is decoded from the log, so every way in gets codes.
The bound is four since a replace has each unique text twice. Any other column stays an array of objects.

A dictionary holds 4,095 texts. A full one is replaced after it has refused 65,536 columns. Sooner would let long-lived columns keep many dictionaries alive.

Which texts have codes depends on what the process has seen, and the simulator's runs must not. So both forms give the same hashes and weights, and the same bytes up to 512 distinct values.
The old encoder's cache could list a value twice, and had to become an exact table for that. The format is unchanged.

## What it gains

The plan with its exchange in one thread, as in [the exchange's page](scatter-once.md#method), with 830 rows for a shard and epoch. The runs were side by side.

| | µs for a payment | garbage |
|---|---|---|
| before, two runs | 11.7, 11.9 | 13.7 kB |
| with codes, one run | 11.5 | 13.5 kB |

That is within this machine's noise of about 8%. The filters and groups did not read codes yet. An earlier experiment with integers in place of all texts had suggested 1.6 µs.
Rows read from the LSM tree got codes later (`a97dc73b`), which was not timed alone. The texts that joins and groups give from their caches still have none.

## Long and unique texts

`dunlin interfaces --shape parcels --rows 200000`, three nodes and the client on four cores, one commit after the other. Rows for each CPU-second, as the median and range of three rounds. All rows were right.
The later commit has two hours of other changes too.

| way | `3dc71868` | with `1fe29305` |
|---|---|---|
| `java-rows` | 133,000 (124,000 to 140,000) | 124,000 (101,000 to 128,000) |
| `copy-csv` | 141,000 (139,000 to 177,000) | 165,000 (157,000 to 189,000) |
| `http-json` | 100,000 (63,000 to 117,000) | 81,000 (48,000 to 104,000) |
| `java-subscribe` | 196,000 (155,000 to 299,000) | 227,000 (217,000 to 328,000) |
| `select` | 222,000 (161,000 to 256,000) | 204,000 (112,000 to 206,000) |
| `http-subscribe` | 127,000 (126,000 to 165,000) | 152,000 (103,000 to 153,000) |

Every pair of ranges overlaps. In a profile of such rows, conversion to and from UTF-8 took 8% of the nodes' time. Only a column of bytes would remove that.

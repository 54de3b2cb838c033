# Changed tests for format 8

A reviewer (a model) who wrote none of them read the existing tests, oracles and checkers that changed from 5074c773 to 600c719d.

| change | verdict, by reading |
|---|---|
| `ExpiringView`, `WindowDesk` | Still exact. A window that starts before the horizon is expected only under a horizon that may be older than the view. They trust `retention_start()`, so `ShortWindowsTest` is what pins the lag |
| The benchmark's `Kept` | One more wait, and the same rule. It does not check the lag |
| Timings of retention | Each moved by exactly one window, with the same assertions |
| `40003` in `StatementsTest` and `RequestsTest` | Right, but three assertions had lost the cause's `0A000`. They check it again |
| `skip_corrections` in `SourceTest` | Needed since `json` stalls. The assertions are the same |
| `KeyPlacementTest` | The old row asserted the bug. Two new rows keep `TOO_MANY_KEYS` covered |
| The others | As strict as before |

No promise in `docs/guarantees.md` is weaker. R2 and Debezium's transactions are stronger. Its last line no longer names the promises that are broken.

Tests that had never been seen to fail were run with their fixes disabled, once, at a140bf75. These failed, and passed with the fixes: `ChangeFilterTest`, `ShownSecretsTest` (activity and syntax errors), the digest's case of `CatalogHistoryTest`, both new cases of `KeyOrderTest`, `StandstillTest`, `CompactionTest`, `EventDoubtsTest`, `DebeziumSettingsTest` and `KeyPlacementTest`.
The huge value of `SubscriptionMemoryTest` and four cases of `DebeziumTransactionsTest` failed too, with no control run. Time ran out for its case of bad corrections, and for the new cases of `UpstreamChecksTest`.

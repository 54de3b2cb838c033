# Index pages push the operators out of the cache

**How it showed.** With 142 million payments on a shard of one core, results were seconds late every few minutes, and a burst of three times the rate collapsed. The workers spent 55% of their time loading what operators had just dropped.

**Cause.** A shard's operators and the index pages of its files share one budget. A long history has more pages than any budget, so they took all the room that operators left. Whenever operators grew, the excess was evicted from *them*, and pages then took that room too. In a smaller model, operators ended with 3 of 127 MB.

**Fix.** Pages above a floor give way first, and operators may grow into them. The floor is half of the share, or up to three quarters if key filters need it. A key filter that would take much of the cache is built with less room to grow.
In that model, operators then held 28 MB, and lookups read a fiftieth as many blocks.

**Test.** `CacheBudgetTest`.

# The check for rounding stalled sinks whose values fit

Found by an independent tester (a model) of the fixes of sinks, before any release had it.

**How it showed.** Numbers into `money` or `boolean`, and texts into `inet`, `jsonb` or `timestamptz`, stalled a sink to PostgreSQL. The text `1.239` into `money` was rounded in silence.

**Cause.** The check cast each value back by way of the target type's text, which may be another spelling, or none that the first type reads.

**Fix.** Money comes back as `numeric`, and a boolean as `int`. A text is compared by what it spells, in the type that keeps all of that: a `date` as `timestamptz`, for example.

**Test.** `SinksBeyondKafkaTest.aColumnOfAnotherTypeStallsItOnlyForAValueThatItWouldRound`.

**Cost.** None known. A domain is still compared by its text, so one over these types can stall a sink in vain.

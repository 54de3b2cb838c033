# A refill missed a float's last digits

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** The target database had `extra_float_digits = 0`. After a new snapshot it kept 12345.67, where Dunlin had 12345.71.

**Cause.** A refill writes only the difference. It compares rows by their texts, which that setting shortens. `5074c773` rewrote all rows.

**Fix.** Each delivery sets `extra_float_digits` for its transaction.

**Test.** `SinksBeyondKafkaTest.aRefillSeesTheLastDigitsOfAFloat`.

**Cost.** None.

# Under `?write_id=`, another body is acknowledged and not saved

**Found by** an independent tester (a model) of the drivers.

**How it showed.** A corrected row under a used name got `200` with the first answer.

**Cause.** The body was hashed only if the name came in the `Idempotency-Key` header.

**Fix.** It is hashed whenever the session has a name.

**Tests.** `NamedWritesTest.aNameThatIsGivenAsASettingCoversTheBodyToo`.

**Cost.** None.

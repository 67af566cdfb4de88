# Logged records ignored a new `on_tombstone` or `schema_subject`

**Found by** a model's reading, and then reproduced for `on_tombstone`. While uploads failed, `job update` changed it. The logged tombstone became a dead letter under `skip`, or was skipped under `bad_record`. No row was wrong.

**Cause.** A writer skips or rejects such a record before it logs it, and does the same for a schema id that the subject's context lacks. The payload digest covered neither option.

**Fix.** `KafkaOptions.computePayloadDigest` covers both. Their defaults keep the stored digest, so other jobs are unaffected.
`on_lost_offsets` stays outside it: the log can have the only copy of records that Kafka has deleted.

**Tests.** `test_logged_tombstone_follows_updated_policy` failed in both directions before the fix. `SourceSpecsTest.optionsThatApplyBeforeLoggingChangeThePayloadDigest` also covers the subject.

**Cost.** A coordinator of 0.3.0 refuses the repeated submission of a job with either option. The fix caused a [regression](bug-first-update-discards-log.md), which is fixed.

**A relative,** found by a model tester: a key with its schema id in a header was logged for a `binary` column, and then saved undecoded in a `string` column. With a registry, the digest now covers the column
of a whole key, at the same cost. `test_logged_key_is_decoded_for_its_new_column` shows it. A column that is replaced by one of the same name and another type had [the same defect](bug-key-keeps-old-decoding.md).

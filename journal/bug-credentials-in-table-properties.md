# Credentials in `table_properties` were stored

**Found by** a model that compared the manual's promises with its limits, and reproduced on real processes.

**Symptom.** A job file with `s3.secret-access-key` under `table_properties` was accepted, and the key was in the coordinator's Raft log.

**Cause.** The manual only advised against it.

**Fix.** The commands refuse an entry whose key names a credential, or whose value has a URI with one, by the patterns that redact logs. The error omits the value.
A column's setting, such as `write.metadata.metrics.column.password`, and a boolean are exempt. Masking the output was rejected, because the log and the table's metadata would still have the value.
Coordinators do not check it, so a running job is unaffected.

A reviewing model then found that the patterns lacked the keys of Azure and Google Cloud Storage, such as `adls.sas-token.ACCOUNT`, and the `sig` parameter of a SAS URI. They are now refused and redacted too.

**Test.** `JobFileTest.refusesACredentialInTablePropertiesWithoutQuotingIt`.

**Cost.** Such a file must lose the entry before its next `job update`. A harmless property with such a name must be set with an Iceberg client.

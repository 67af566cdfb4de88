# A table without orphan removal had no usable backup of the catalog

**Found by** a model tester; [the first fix](bug-catalog-backup-without-metadata.md) had left it.

**Cause.** If a job turned off orphan removal, all maintenance or `gc.enabled`, its new table got `write.metadata.delete-after-commit.enabled=true` to bound its metadata files. The catalog then deleted a backup's file 100 commits later.
So an operator who asked for no deletion got the earliest one.

**Fix.** That default is deleted.

**Test.** `CatalogBackupTest` had this trigger as an expected failure, and now requires the file.

**Cost.** Such a table keeps a `metadata.json` for each commit until another engine's orphan removal deletes it. It already needed one for its staged files and manifest lists. The job can still set the property.

**What remains.** An existing table keeps the property, and the catalog, not epochsink, deletes the file. Its metadata does not show whether an earlier release or the operator set it, and the operator's value must win. The expected failure now sets it explicitly.

# A backup of the catalog was unusable 100 commits later

Found by a model tester of release 0.3.0, with a JDBC catalog.

**How it showed.** A backup of 110 s ago was restored, and `job submit` and `audit` failed on a missing `metadata.json`. The runbook had no procedure for a restored catalog.

**Cause.** A new table got `write.metadata.delete-after-commit.enabled=true`, so the catalog deleted each metadata file 100 commits later, whatever the grace period.

**Fix.** A new table no longer gets that property. The sweep deletes metadata files after the grace period, as it
already did for other clients' tables. The runbook has the procedure.

| Option | Result |
|---|---|
| Set the property to `false` | Not chosen: that also stops the sweep from deleting them. |
| Keep it for a job that turns orphan removal off | Chosen at first, and [removed](bug-backup-without-orphan-removal.md). |
| Raise `write.metadata.previous-versions-max` | Not chosen: every version would list a day of files. |
| Remove the property from existing tables | Not chosen: our value cannot be told from the user's. It is an upgrade step. |

**Test.** `CatalogBackupTest` failed before the fix.

**Cost.** Storage holds one metadata file for each commit of 1 to 1.5 grace periods, which is 86,400 to 130,000 files at one commit a second. The sweep
reads each before it deletes it. Neither was measured. If orphan removal is turned off later or is blocked, the files accumulate.

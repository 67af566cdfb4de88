# A new owner's catalog id hid the records of lost jobs

**Found by** a model tester. PostgreSQL was restored at a new address, with new coordinators. The operator set `epochsink.owner.catalog`, as `table status` asks, and then submitted a job with
`start_from: latest` that had started after the backup. It ran, and 20 saved rows stayed missing.

**Cause.** Records of other catalogs than the current one and the owner's are taken for those of a copy. The property was the last reference to the former catalog. A cluster that keeps its state
and changes its catalog's address replaces the property by itself, with the same effect.

**Fix.** Each commit keeps the owner's and its own catalog id in `epochsink.catalogs`, and the records of all those count. `table status` names the new id only once a job is submitted, whose fence is such a commit.
A copy inherits the list, and the original never gets the copy's id.

To order the catalogs by the times of their records needs no property, but replication of a bucket changes those times.

**Test.** `JobRecordTest.recordsOfAFormerCatalogCountAfterTheOwnerHasChanged` failed before the fix.

**Cost.** One short property, in a commit that is sent anyway.

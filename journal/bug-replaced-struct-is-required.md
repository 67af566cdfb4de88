# A replaced struct column stopped its job at the next restart

**Found by** a model tester of the [stored requirements](job-requirements.md), before their release.

**Symptom.** A job had `on_unknown_field: ignore`. A struct column was dropped or renamed, and another column got its name. After a coordinator's restart the job
failed with "lacks the columns address.street", without any restore.

**Cause.** The check resolved a stored parent by its name to the newest column, and looked for the old fields there.

**Fix.** A column whose id the table's history still has continues only under that id. Names decide only after a restore, and a column of a primitive type needs no fields.

**Test.** `ResubmissionTest.fieldsOfAReplacedStructAreNotRequiredOfItsSuccessor` failed before the fix. The tester's two cases pass.

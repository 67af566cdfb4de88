# Two commands of the manual failed as printed

**Found by** a model tester who followed the manual. `job replay-dead-letters NAME --list` lacked `--catalog-properties`, and the runbook's statements that undo a rollback lacked the catalog name
`lake`, which the manual's Spark configuration needs.

**Cause.** No test ran them.

**Fix.** The pages print the complete commands.

**Test.** `administration/test_manual.py` takes both from the pages and runs them. The tester's own scripts showed both failures.

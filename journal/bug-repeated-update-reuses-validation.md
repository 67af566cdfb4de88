# A repeated `job update` reused a stale validation

A model tester of the [fix of starved updates](bug-update-starved-by-other-commands.md) found it; no release had it. An update timed out and was overtaken, a column
was dropped, and the repeated update succeeded although its `event_time_column` named that column.

**Cause.** The kept validation was looked up by the request alone, so another run of the command line could use it.

**Fix.** It is kept under the id of the overtaken command. Only the same run knows that id, and sends it as `Command.replaced_id`. So every validation began after its run did.

**Test.** `CommandOrderTest.repeatedUpdateIsValidatedAgain` failed before the fix.

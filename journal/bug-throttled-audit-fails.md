# `audit` failed on a store that throttled its reads

**Found by** a model tester, before the parallel audit was released.

**Symptom.** With 300 GETs a second allowed, three audits of a correct table of 24 jobs exited with 1 within 21 s. Release 0.5.0 passed in 125 s.

**Cause.** The audit reads ledgers with 384 threads. A read had the SDK's four attempts, and the first to use them up ended the audit.

**Fix.** `ThrottledReads` repeats a throttled read, with a backoff of up to 2 s, while any read has succeeded in the last 10 s. Fewer threads would only have moved the limit.
A store that refuses everything still ends the audit.

**Test.** `AuditTest.commandRepeatsAReadThatIsThrottledBeyondTheAttemptsOfOneCall` failed before the fix.

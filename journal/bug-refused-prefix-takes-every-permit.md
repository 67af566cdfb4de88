# The uploads to a refused prefix took every permit

**Found by** a review of the [bucket's scheduler](throttling.md) against P9, before its release.

**Symptom.** With 100 uploads of one job answered by 503, an upload of another job to the same bucket waited for 51 s. No data was affected.

**Cause.** The queue releases the oldest upload first, and an upload left it only after eight refusals of its own. So all refused uploads passed
eight times before a newer one, at a rate that fell to its minimum because nothing was accepted.

**Fix.** Refusals are also counted for each owner. After eight in a row, its uploads follow those of the next 10 s, until one is accepted. They stay in the queue,
because a burst to a bucket that does throttle has such runs too. The same upload then took 28 ms (one run each).

**Limit.** A coordinator's owners last for one epoch, so it does not benefit. Its batches leave the queue after 3 s.

**Test.** `HedgedUploaderTest.uploadsToARefusedPrefixDoNotPrecedeThoseOfAnotherOwner`.

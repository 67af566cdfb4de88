# A truncated listing without a token counted as complete

**Found by** a model's review, and reproduced on real processes. A gateway ended the listing of job records with `IsTruncated` and no continuation token. After a restore of the catalog,
a job with `start_from: latest` then skipped its 100 lost records.

**Cause.** The SDK's paginator stops at the first page without a token, whatever `IsTruncated` says.

**Fix.** `S3Storage` fails such a listing, so its caller retries it and reports the error.

**Test.** `S3ResponsesTest.truncatedListingWithoutATokenIsAnError` failed before the fix.

**Cost.** None with a store that follows the S3 API.

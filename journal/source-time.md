# Implausible event times

One event dated 2046 in each slice fixed the source-time watermark there for ever, because a slice's time was the maximum of
all its records and the watermark never moved back. None of the options was timed.

| Option | Assessment |
|---|---|
| Clamp times to the clock | In a backfill that moves the watermark to the present |
| Bound times by the Kafka timestamp | Files have none, and a backfilled topic has recent ones |
| A quantile instead of the maximum | Changes the documented value for ordinary streams |
| **Ignore future times and isolated spikes** | Chosen |

A wrong date in a backfill need not be in the future. It is a spike if it is over an hour after the earlier records of its
slice and after the next two. A spike at the very end of an epoch cannot be told from a gap, so it counts; the slice's next epoch
replaces it, and it moves the watermark only if every slice that is not idle ends the same epoch that way. Ignoring a true time
only delays the watermark.

Writers allow one minute of clock skew, and 14 hours more for a column without a zone. The coordinator also drops a reported
or stored value that is over 15 hours ahead, which repairs running jobs of version 0.1.0.

extends: steady
description: Another name for steady, whose storage has the latency of S3.

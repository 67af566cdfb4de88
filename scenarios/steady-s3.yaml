description: The steady load with the upload latency of S3. An epoch waits for the slowest of 400 uploads.
store:
  put_latency: {median: 30ms, p99: 200ms}

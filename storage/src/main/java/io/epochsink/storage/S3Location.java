package io.epochsink.storage;

/** A location split as Iceberg splits it: the key is literal text, with no percent-decoding. */
record S3Location(String scheme, String bucket, String key) {
    private static final String SCHEME_SEPARATOR = "://";
    private static final String DIRECTORY_BUCKET_SUFFIX = "--x-s3";

    static boolean hasS3Scheme(String location) {
        return location.startsWith("s3://") || location.startsWith("s3a://") || location.startsWith("s3n://");
    }

    static S3Location parseLocation(String location) {
        int schemeEnd = location.indexOf(SCHEME_SEPARATOR);
        int bucketStart = schemeEnd + SCHEME_SEPARATOR.length();
        int bucketEnd = location.indexOf('/', bucketStart);
        if (schemeEnd < 0 || bucketEnd <= bucketStart) {
            throw new IllegalArgumentException("Cannot parse " + location + ": expected s3://BUCKET/KEY");
        }
        if (location.startsWith(DIRECTORY_BUCKET_SUFFIX, bucketEnd - DIRECTORY_BUCKET_SUFFIX.length())) {
            throw new IllegalArgumentException("Cannot access " + location
                    + ": an S3 directory bucket is not supported," + " because it does not list keys in order");
        }
        return new S3Location(
                location.substring(0, schemeEnd),
                location.substring(bucketStart, bucketEnd),
                location.substring(bucketEnd + 1));
    }

    String formatLocation(String otherKey) {
        return scheme + SCHEME_SEPARATOR + bucket + "/" + otherKey;
    }
}

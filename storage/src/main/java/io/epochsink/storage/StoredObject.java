package io.epochsink.storage;

import java.time.Instant;

/** One entry of a listing. Its location is spelled with the scheme of the listed prefix. */
public record StoredObject(String location, long sizeBytes, Instant modifiedAt) {}

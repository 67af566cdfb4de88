/** Follows a directory of JSON Lines files. A file is a slice, and offsets are byte positions. */
package io.epochsink.sources.jsonl;

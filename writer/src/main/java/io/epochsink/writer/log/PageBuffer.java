package io.epochsink.writer.log;

import static io.epochsink.writer.log.LogMemory.LARGE_PAGE_BYTES;
import static io.epochsink.writer.log.LogMemory.SMALL_PAGE_BYTES;

import java.util.ArrayList;
import java.util.List;

/** A growing sequence of bytes in pooled pages, whose start can be released. The log's lock guards it. */
final class PageBuffer {
    /** The first pages are small, because most writers of a fleet get few records in an epoch. */
    private static final int SMALL_PAGE_COUNT = LARGE_PAGE_BYTES / SMALL_PAGE_BYTES;

    private final LogMemory memory;
    private final List<byte[]> pages = new ArrayList<>();
    private int releasedPageCount;

    /** The position of the first byte that was ever in the first page. */
    private long origin;

    private long end;

    /** The position after the last page. */
    private long reservedEnd;

    PageBuffer(LogMemory memory, long start) {
        this.memory = memory;
        origin = start;
        end = start;
        reservedEnd = start;
    }

    long getEnd() {
        return end;
    }

    /** Allocates the pages for {@code length} more bytes. An OutOfMemoryError leaves the content unchanged. */
    void reserveBytes(int length) {
        while (reservedEnd < end + length) {
            byte[] page =
                    memory.allocatePage(reservedEnd - origin < LARGE_PAGE_BYTES ? SMALL_PAGE_BYTES : LARGE_PAGE_BYTES);
            pages.add(page);
            reservedEnd += page.length;
        }
    }

    /** Requires a {@link #reserveBytes} that covers {@code length}. */
    void append(byte[] source, int start, int length) {
        int copiedLength = 0;
        while (copiedLength < length) {
            byte[] page = pages.get(getPageIndex(end));
            int pageStart = (int) (end - origin) & (page.length - 1);
            int partLength = Math.min(length - copiedLength, page.length - pageStart);
            System.arraycopy(source, start + copiedLength, page, pageStart, partLength);
            end += partLength;
            copiedLength += partLength;
        }
    }

    /** Copies {@code length} bytes from {@code position} to the start of {@code target}. */
    void read(long position, byte[] target, int length) {
        int copiedLength = 0;
        while (copiedLength < length) {
            byte[] page = pages.get(getPageIndex(position + copiedLength));
            int pageStart = (int) (position + copiedLength - origin) & (page.length - 1);
            int partLength = Math.min(length - copiedLength, page.length - pageStart);
            System.arraycopy(page, pageStart, target, copiedLength, partLength);
            copiedLength += partLength;
        }
    }

    int getInt(long position) {
        int value = 0;
        for (long index = position; index < position + Integer.BYTES; index++) {
            byte[] page = pages.get(getPageIndex(index));
            value = value << Byte.SIZE | (page[(int) (index - origin) & (page.length - 1)] & 0xFF);
        }
        return value;
    }

    /** Overwrites four bytes, in big-endian order. */
    void putInt(long position, int value) {
        for (int index = 0; index < Integer.BYTES; index++) {
            byte[] page = pages.get(getPageIndex(position + index));
            page[(int) (position + index - origin) & (page.length - 1)] =
                    (byte) (value >>> (Integer.SIZE - Byte.SIZE * (index + 1)));
        }
    }

    /** Releases the pages that have no byte from {@code position} on. */
    void releaseBefore(long position) {
        List<byte[]> released = position == end ? pages : pages.subList(0, getPageIndex(position));
        memory.releasePages(released);
        releasedPageCount += released.size();
        released.clear();
        if (position == end) {
            origin = end;
            releasedPageCount = 0;
            reservedEnd = end;
        }
    }

    private int getPageIndex(long position) {
        long distance = position - origin;
        long pageNumber = distance < LARGE_PAGE_BYTES
                ? distance / SMALL_PAGE_BYTES
                : SMALL_PAGE_COUNT - 1 + distance / LARGE_PAGE_BYTES;
        return (int) (pageNumber - releasedPageCount);
    }
}

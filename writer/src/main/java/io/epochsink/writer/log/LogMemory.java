package io.epochsink.writer.log;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The pages that hold the frames of all logs of a process. They are pooled, because a frame lives long enough for the
 * garbage collector to copy it. It is thread-safe. See journal/memory-first-log.md.
 */
class LogMemory {
    static final int SMALL_PAGE_BYTES = 1 << 10;
    static final int LARGE_PAGE_BYTES = 8 << 10;

    /** The free pages of one size. */
    private static final class FreeList {
        final Deque<byte[]> pages = new ArrayDeque<>();
        int minCountSinceTrim;

        byte @Nullable [] pollPage() {
            byte[] page = pages.pollLast();
            minCountSinceTrim = Math.min(minCountSinceTrim, pages.size());
            return page;
        }

        /** Drops half of the pages that nobody has needed since the previous call. */
        void trimPages() {
            for (int count = (minCountSinceTrim + 1) / 2; count > 0; count--) {
                pages.removeFirst();
            }
            minCountSinceTrim = pages.size();
        }
    }

    private final long maxBytes;
    private final FreeList smallPages = new FreeList();
    private final FreeList largePages = new FreeList();
    private volatile long usedBytes;

    LogMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** Returns a page with arbitrary content. The caller has checked the limit. */
    byte[] allocatePage(int pageBytes) {
        byte[] page = pollPage(pageBytes);
        return page != null ? page : new byte[pageBytes];
    }

    synchronized void releasePages(Iterable<byte[]> pages) {
        long releasedBytes = 0;
        for (byte[] page : pages) {
            getFreeList(page.length).pages.addLast(page);
            releasedBytes += page.length;
        }
        usedBytes -= releasedBytes;
    }

    /** Periodic calls return the memory of a past burst to the heap. */
    synchronized void trimFreePages() {
        smallPages.trimPages();
        largePages.trimPages();
    }

    private synchronized byte @Nullable [] pollPage(int pageBytes) {
        usedBytes += pageBytes;
        byte[] page = getFreeList(pageBytes).pollPage();
        // Free pages of the other size count against the limit too.
        FreeList others = pageBytes == SMALL_PAGE_BYTES ? largePages : smallPages;
        while (page == null && !others.pages.isEmpty() && usedBytes + countFreeBytes() > maxBytes) {
            others.pollPage();
        }
        return page;
    }

    private long countFreeBytes() {
        return (long) smallPages.pages.size() * SMALL_PAGE_BYTES + (long) largePages.pages.size() * LARGE_PAGE_BYTES;
    }

    private FreeList getFreeList(int pageBytes) {
        return pageBytes == SMALL_PAGE_BYTES ? smallPages : largePages;
    }
}

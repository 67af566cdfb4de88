package io.epochsink.coordinator.job;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sessions of one job: at most one for each writer id, in the order of their registration. */
final class Sessions {
    private final Map<String, WriterSession> sessionsByWriterId = new LinkedHashMap<>();

    @Nullable
    WriterSession find(String writerId) {
        return sessionsByWriterId.get(writerId);
    }

    /** Returns the writer's session only if it is on {@code stream}, so that no process can act for another. */
    @Nullable
    WriterSession findOnStream(String writerId, WriterStream stream) {
        WriterSession session = find(writerId);
        return session != null && session.stream == stream ? session : null;
    }

    WriterSession register(String writerId, WriterStream stream) {
        WriterSession session = new WriterSession(writerId, stream);
        sessionsByWriterId.put(writerId, session);
        return session;
    }

    void remove(WriterSession session) {
        sessionsByWriterId.remove(session.writerId);
    }

    boolean isRegistered(WriterSession session) {
        return find(session.writerId) == session;
    }

    Collection<WriterSession> getAll() {
        return sessionsByWriterId.values();
    }

    List<WriterSession> listOnStream(WriterStream stream) {
        return getAll().stream().filter(session -> session.stream == stream).toList();
    }

    List<WriterSession> listWithRole(WriterSession.Role role) {
        return getAll().stream().filter(session -> session.getRole() == role).toList();
    }

    /** Makes every session a standby, and returns their streams. */
    Set<WriterStream> resetRoles() {
        Set<WriterStream> streams = new LinkedHashSet<>();
        for (WriterSession session : getAll()) {
            session.markStandby();
            session.waiting = false;
            streams.add(session.stream);
        }
        return streams;
    }

    static Map<WriterStream, List<WriterSession>> groupByStream(Collection<WriterSession> sessions) {
        Map<WriterStream, List<WriterSession>> groups = new LinkedHashMap<>();
        for (WriterSession session : sessions) {
            groups.computeIfAbsent(session.stream, stream -> new ArrayList<>()).add(session);
        }
        return groups;
    }
}

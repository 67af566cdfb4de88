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
    private final Map<String, RegisteredWriter> sessionsByWriterId = new LinkedHashMap<>();

    @Nullable
    RegisteredWriter find(String writerId) {
        return sessionsByWriterId.get(writerId);
    }

    /** Returns the writer's session only if it is on {@code stream}, so that no process can act for another. */
    @Nullable
    RegisteredWriter findOnStream(String writerId, WriterStream stream) {
        RegisteredWriter session = find(writerId);
        return session != null && session.stream == stream ? session : null;
    }

    RegisteredWriter register(String writerId, WriterStream stream) {
        RegisteredWriter session = new RegisteredWriter(writerId, stream);
        sessionsByWriterId.put(writerId, session);
        return session;
    }

    void remove(RegisteredWriter session) {
        sessionsByWriterId.remove(session.writerId);
    }

    boolean isRegistered(RegisteredWriter session) {
        return find(session.writerId) == session;
    }

    Collection<RegisteredWriter> getAll() {
        return sessionsByWriterId.values();
    }

    List<RegisteredWriter> listOnStream(WriterStream stream) {
        return getAll().stream().filter(session -> session.stream == stream).toList();
    }

    List<RegisteredWriter> listWithRole(RegisteredWriter.Role role) {
        return getAll().stream().filter(session -> session.getRole() == role).toList();
    }

    /** Makes every session a standby, and returns their streams. */
    Set<WriterStream> resetRoles() {
        Set<WriterStream> streams = new LinkedHashSet<>();
        for (RegisteredWriter session : getAll()) {
            session.markStandby();
            session.waiting = false;
            streams.add(session.stream);
        }
        return streams;
    }

    static Map<WriterStream, List<RegisteredWriter>> groupByStream(Collection<RegisteredWriter> sessions) {
        Map<WriterStream, List<RegisteredWriter>> groups = new LinkedHashMap<>();
        for (RegisteredWriter session : sessions) {
            groups.computeIfAbsent(session.stream, stream -> new ArrayList<>()).add(session);
        }
        return groups;
    }
}

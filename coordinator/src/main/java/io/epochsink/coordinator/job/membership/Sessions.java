package io.epochsink.coordinator.job.membership;

import io.epochsink.coordinator.job.context.WriterStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sessions of one job: at most one for each writer id, in the order of their registration. */
public final class Sessions {
    private final Map<String, RegisteredWriter> sessionsByWriterId = new LinkedHashMap<>();

    @Nullable
    public RegisteredWriter findSession(String writerId) {
        return sessionsByWriterId.get(writerId);
    }

    /** Returns the writer's session only if it is on {@code stream}, so that no process can act for another. */
    @Nullable
    public RegisteredWriter findOnStream(String writerId, WriterStream stream) {
        RegisteredWriter session = findSession(writerId);
        return session != null && session.stream == stream ? session : null;
    }

    RegisteredWriter registerSession(String writerId, WriterStream stream) {
        RegisteredWriter session = new RegisteredWriter(writerId, stream);
        sessionsByWriterId.put(writerId, session);
        return session;
    }

    public void removeSession(RegisteredWriter session) {
        sessionsByWriterId.remove(session.writerId);
    }

    public boolean isRegistered(RegisteredWriter session) {
        return findSession(session.writerId) == session;
    }

    public Collection<RegisteredWriter> getAll() {
        return sessionsByWriterId.values();
    }

    public List<RegisteredWriter> listOnStream(WriterStream stream) {
        return getAll().stream().filter(session -> session.stream == stream).toList();
    }

    public List<RegisteredWriter> listWithRole(RegisteredWriter.Role role) {
        return getAll().stream().filter(session -> session.getRole() == role).toList();
    }

    /** Makes every session a standby, and returns their streams. */
    public Set<WriterStream> resetRoles() {
        Set<WriterStream> streams = new LinkedHashSet<>();
        for (RegisteredWriter session : getAll()) {
            session.markStandby();
            session.waiting = false;
            streams.add(session.stream);
        }
        return streams;
    }

    public static Map<WriterStream, List<RegisteredWriter>> groupByStream(Collection<RegisteredWriter> sessions) {
        Map<WriterStream, List<RegisteredWriter>> groups = new LinkedHashMap<>();
        for (RegisteredWriter session : sessions) {
            groups.computeIfAbsent(session.stream, stream -> new ArrayList<>()).add(session);
        }
        return groups;
    }
}

package io.epochsink.writer.session;

import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.Hello;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections and jobs of one writer process. Every method runs on the event loop. */
public final class SessionHost {
    private static final Logger LOG = LoggerFactory.getLogger(SessionHost.class);
    private static final int MAX_CONNECTION_COUNT = 128;

    private final SessionContext context;
    private final Hello hello;
    private final List<String> seeds;
    private final Map<String, NodeConnection> connections = new LinkedHashMap<>();
    // By the address of the node that sent it. Those of lost nodes are dropped when any node sends a new one.
    private final Map<String, List<String>> directories = new TreeMap<>();
    private final Map<String, JobRouter> routers = new TreeMap<>();
    private final NodeConnection.Observer observer = new ConnectionObserver();

    public SessionHost(SessionContext context, Hello hello, List<String> seeds) {
        this.context = context;
        this.hello = hello;
        this.seeds = seeds;
    }

    public void start() {
        seeds.forEach(this::ensureConnection);
    }

    /** Starts a session. Its job must have no other session with its writer id. */
    public void addSession(WriterSession session) {
        JobRouter router = routers.get(session.getJobName());
        if (router == null) {
            router = new JobRouter(context, session.getJobName(), connections.values());
            routers.put(session.getJobName(), router);
            connections.values().forEach(router::watchJob);
        }
        router.addSession(session);
    }

    /** Makes a session leave its job, and forgets it. */
    public void removeSession(WriterSession session) {
        JobRouter router = routers.get(session.getJobName());
        if (router != null) {
            router.removeSession(session);
        }
    }

    /** Sends the queued messages and ends all connections. */
    public void close() {
        connections.values().forEach(NodeConnection::close);
        connections.clear();
    }

    private void ensureConnection(String address) {
        if (!address.isEmpty() && !connections.containsKey(address) && connections.size() < MAX_CONNECTION_COUNT) {
            NodeConnection connection = new NodeConnection(context, address, hello, observer);
            connections.put(address, connection);
            connection.connect();
        }
    }

    private void acceptDirectory(NodeConnection sender, List<String> received) {
        List<String> addresses = received.subList(0, Math.min(received.size(), MAX_CONNECTION_COUNT));
        List<String> previous = directories.put(sender.getAddress(), addresses);
        directories.keySet().removeIf(address -> !isOpen(address));
        Set<String> listed = new TreeSet<>(seeds);
        directories.values().forEach(listed::addAll);
        for (NodeConnection connection : List.copyOf(connections.values())) {
            String address = connection.getAddress();
            if (!connection.isOpen() && !listed.contains(address)) {
                connection.close();
                connections.remove(address);
            } else if (previous != null && !previous.contains(address) && addresses.contains(address)) {
                // The node is back, and jobs may move to it at once.
                connection.skipReconnectDelay();
            }
        }
        addresses.forEach(this::ensureConnection);
    }

    private boolean isOpen(String address) {
        NodeConnection connection = connections.get(address);
        return connection != null && connection.isOpen();
    }

    private void dispatchMessage(NodeConnection connection, CoordinatorMessage message) {
        JobRouter router = routers.get(message.getJob());
        if (message.hasDirectory()) {
            acceptDirectory(connection, message.getDirectory().getAddressesList());
        } else if (message.hasRefusal() && message.getJob().isEmpty()) {
            routers.values().forEach(each -> each.notifyRefusal(message.getRefusal()));
        } else if (router != null) {
            if (message.hasJobOwner()) {
                ensureConnection(message.getJobOwner().getAddress());
            }
            router.onMessage(connection, message);
        }
    }

    private final class ConnectionObserver implements NodeConnection.Observer {
        @Override
        public void onConnecting(NodeConnection connection) {
            routers.values().forEach(router -> router.watchJob(connection));
        }

        @Override
        public void onMessage(NodeConnection connection, CoordinatorMessage message) {
            try {
                dispatchMessage(connection, message);
            } catch (RuntimeException error) {
                // The batch's other messages belong to other jobs.
                LOG.error("Cannot handle {} of job {}", message.getBodyCase(), message.getJob(), error);
            }
        }

        @Override
        public void onClosed(NodeConnection connection) {
            routers.values().forEach(router -> router.onConnectionClosed(connection));
        }
    }
}

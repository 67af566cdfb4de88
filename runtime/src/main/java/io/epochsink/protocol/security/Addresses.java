package io.epochsink.protocol.security;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** Network addresses in the form {@code HOST:PORT}, with an IPv6 host in brackets. */
public final class Addresses {
    private Addresses() {}

    /** Parses {@code address} without resolving it. */
    public static InetSocketAddress parse(String address) {
        try {
            HostAndPort parsed = HostAndPort.fromString(address.strip());
            if (parsed.hasPort() && !parsed.getHost().isEmpty()) {
                return InetSocketAddress.createUnresolved(parsed.getHost(), parsed.getPort());
            }
        } catch (IllegalArgumentException error) {
            throw new IllegalArgumentException("address '" + address + "' is not HOST:PORT", error);
        }
        throw new IllegalArgumentException("address '" + address + "' is not HOST:PORT");
    }

    /** Resolves the host of a parsed address. It may block. */
    public static InetSocketAddress resolve(InetSocketAddress address) {
        InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
        if (resolved.isUnresolved()) {
            throw new IllegalArgumentException("cannot resolve host " + address.getHostString());
        }
        return resolved;
    }

    public static String format(String host, int port) {
        return HostAndPort.fromParts(host, port).toString();
    }
}

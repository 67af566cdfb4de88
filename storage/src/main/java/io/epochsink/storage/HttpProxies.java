package io.epochsink.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The HTTP proxies of this process: from Java's system properties, or else from the conventional environment variables. */
public final class HttpProxies {
    private static final Set<String> LOOPBACK_HOSTS = Set.of("localhost", "127.0.0.1", "[::1]");
    private static final int DEFAULT_PORT = 80;

    private final Map<String, String> environment;
    private final Properties systemProperties;

    /** {@code username} is empty if the proxy needs no authentication. */
    public record ProxyServer(String host, int port, String username, String password) {
        @Override
        public String toString() {
            return host + ":" + port;
        }
    }

    HttpProxies(Map<String, String> environment, Properties systemProperties) {
        this.environment = environment;
        this.systemProperties = systemProperties;
    }

    public static HttpProxies readEnvironment() {
        return new HttpProxies(System.getenv(), System.getProperties());
    }

    /**
     * Returns the proxy for requests to {@code target}, or nothing if they are sent directly. As in the AWS SDK, the proxy
     * for HTTP also serves HTTPS if that has none of its own.
     *
     * @throws IllegalArgumentException if the proxy's setting is invalid
     */
    public Optional<ProxyServer> findProxy(URI target) {
        if (target.getHost() == null || isExcluded(target.getHost().toLowerCase(Locale.ROOT), target.getPort())) {
            return Optional.empty();
        }
        return findSchemeProxy(target.getScheme().toLowerCase(Locale.ROOT)).or(() -> findSchemeProxy("http"));
    }

    List<ProxyServer> listProxies() {
        return Stream.of("http", "https")
                .flatMap(scheme -> findSchemeProxy(scheme).stream())
                .toList();
    }

    private Optional<ProxyServer> findSchemeProxy(String scheme) {
        String host = systemProperties.getProperty(scheme + ".proxyHost", "");
        if (!host.isEmpty()) {
            return Optional.of(new ProxyServer(
                    host,
                    Integer.parseInt(
                            systemProperties.getProperty(scheme + ".proxyPort", scheme.equals("https") ? "443" : "80")),
                    systemProperties.getProperty(scheme + ".proxyUser", ""),
                    systemProperties.getProperty(scheme + ".proxyPassword", "")));
        }
        String name = scheme.toUpperCase(Locale.ROOT) + "_PROXY";
        String url = getVariable(name);
        return url.isEmpty() ? Optional.empty() : Optional.of(parseUrl(name, url));
    }

    private boolean isExcluded(String host, int port) {
        String patterns = getVariable("NO_PROXY") + "," + systemProperties.getProperty("http.nonProxyHosts", "");
        return LOOPBACK_HOSTS.contains(host)
                || Splitter.on(CharMatcher.anyOf(",| "))
                        .omitEmptyStrings()
                        .splitToStream(patterns.toLowerCase(Locale.ROOT))
                        .anyMatch(pattern -> matchesHost(pattern, host) || matchesHost(pattern, host + ":" + port));
    }

    /** A pattern covers the subdomains of its domain, and may have wildcards. */
    private static boolean matchesHost(String pattern, String host) {
        String domain = CharMatcher.is('.').trimLeadingFrom(pattern);
        return host.matches("(.*\\.)?" + Pattern.quote(domain).replace("*", "\\E.*\\Q"));
    }

    private String getVariable(String name) {
        String lowerCaseValue = environment.getOrDefault(name.toLowerCase(Locale.ROOT), "");
        return (lowerCaseValue.isBlank() ? environment.getOrDefault(name, "") : lowerCaseValue).strip();
    }

    /** The exception has neither the URL nor a cause, because the URL may hold a password. */
    private static ProxyServer parseUrl(String name, String url) {
        String refusal = "The environment variable " + name + " must have the form http://[USER:PASSWORD@]HOST[:PORT]";
        URI uri;
        try {
            uri = new URI(url.contains("://") ? url : "http://" + url);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(refusal);
        }
        // The AWS SDK ignores the scheme of these variables too, and connects to the proxy without TLS.
        checkArgument(uri.getHost() != null && uri.getScheme().matches("(?i)https?"), refusal);
        String[] credentials = Strings.nullToEmpty(uri.getUserInfo()).split(":", 2);
        return new ProxyServer(
                uri.getHost(),
                uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort(),
                credentials[0],
                credentials.length > 1 ? credentials[1] : "");
    }
}

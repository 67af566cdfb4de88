package io.epochsink.protocol.security;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The roles of a peer, encoded in its certificate as the URIs {@code urn:epochsink:ROLE} and {@code
 * urn:epochsink:writer:JOB}.
 *
 * @param writableJobs the jobs that a writer may join, or {@link #ALL_JOBS}
 */
public record Permissions(Set<Role> roles, Set<String> writableJobs) {
    /** Not a valid job name, so it cannot collide with one. */
    public static final String ALL_JOBS = "*";

    /** The permissions of every peer of a plaintext port. */
    public static final Permissions UNRESTRICTED = new Permissions(EnumSet.allOf(Role.class), Set.of(ALL_JOBS));

    private static final String URI_PREFIX = "urn:epochsink:";
    private static final String WRITER_URI_PREFIX = URI_PREFIX + Role.WRITER + ":";
    private static final Integer URI_NAME_TYPE = 6;

    public Permissions {
        roles = Set.copyOf(roles);
        writableJobs = Set.copyOf(writableJobs);
    }

    /** Reads the permissions of a certificate whose chain the caller has verified. Unknown names grant nothing. */
    public static Permissions fromCertificate(X509Certificate certificate) throws CertificateParsingException {
        Set<Role> roles = EnumSet.noneOf(Role.class);
        Set<String> jobs = new TreeSet<>();
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        for (List<?> name : names == null ? List.<List<?>>of() : names) {
            if (!URI_NAME_TYPE.equals(name.get(0)) || !(name.get(1) instanceof String uri)) {
                continue;
            }
            if (uri.startsWith(WRITER_URI_PREFIX)) {
                roles.add(Role.WRITER);
                jobs.add(uri.substring(WRITER_URI_PREFIX.length()));
            }
            Stream.of(Role.values())
                    .filter(role -> uri.equals(URI_PREFIX + role))
                    .forEach(roles::add);
        }
        return new Permissions(roles, jobs);
    }

    /** Returns the subject alternative names from which {@link #fromCertificate} reads these permissions. */
    public List<String> toUris() {
        return Stream.concat(
                        roles.stream().filter(role -> role != Role.WRITER).map(role -> URI_PREFIX + role),
                        writableJobs.stream().map(job -> WRITER_URI_PREFIX + job))
                .sorted()
                .toList();
    }

    public boolean hasAnyRole(Set<Role> expectedRoles) {
        return expectedRoles.stream().anyMatch(roles::contains);
    }

    public boolean canWriteJob(String job) {
        return writableJobs.contains(job) || writableJobs.contains(ALL_JOBS);
    }
}

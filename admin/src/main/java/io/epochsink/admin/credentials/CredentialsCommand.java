package io.epochsink.admin.credentials;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochsink.protocol.Limits;
import io.epochsink.protocol.security.Permissions;
import io.epochsink.protocol.security.Role;
import io.epochsink.sources.options.DurationConverter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code credentials} commands. */
@Command(name = "credentials", description = "Create directories for --tls-directory.")
public final class CredentialsCommand {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli injects it.
    private CommandSpec command;

    static final class CertificateOptions {
        @Option(
                names = "--host",
                split = ",",
                paramLabel = "HOST",
                description = "A name or IP address at which browsers open the status page.")
        private List<String> hosts = new ArrayList<>();

        @Option(
                names = "--validity",
                paramLabel = "DURATION",
                converter = DurationConverter.class,
                description = "How long the certificate is valid (default: 365d).")
        private Duration validity = Duration.ofDays(365);
    }

    @Command(
            name = "init",
            description = "Create a CA in DIRECTORY/ca, and credentials in DIRECTORY/coordinator, admin and monitor.")
    void initialize(@Parameters(paramLabel = "DIRECTORY") Path directory, @Mixin CertificateOptions options)
            throws IOException, GeneralSecurityException {
        Path caDirectory = directory.resolve("ca");
        CertificateAuthority authority = CertificateAuthority.create(caDirectory);
        command.commandLine().getOut().printf("%s: the CA; keep its key off the cluster's machines%n", caDirectory);
        for (Role role : List.of(Role.COORDINATOR, Role.ADMIN, Role.MONITOR)) {
            writeCredentials(
                    authority, directory.resolve(role.toString()), new Permissions(Set.of(role), Set.of()), options);
        }
    }

    @Command(name = "issue", description = "Create credentials for one role in DIRECTORY.")
    void issueCredentials(
            @Parameters(paramLabel = "DIRECTORY") Path directory,
            @Option(names = "--ca", required = true, paramLabel = "CA_DIRECTORY", description = "The CA's directory.")
                    Path caDirectory,
            @Option(names = "--role", required = true, paramLabel = "ROLE", description = "${COMPLETION-CANDIDATES}.")
                    Role role,
            @Option(
                            names = "--job",
                            split = ",",
                            paramLabel = "NAME",
                            description = "A job that a writer may join, or '*' for all.")
                    @Nullable
                    List<String> jobs,
            @Mixin CertificateOptions options)
            throws IOException, GeneralSecurityException {
        Set<String> jobNames = jobs == null ? Set.of() : Set.copyOf(jobs);
        checkArgument(
                (role == Role.WRITER) != jobNames.isEmpty(), "--job is required for the role writer, and only for it");
        for (String job : jobNames) {
            checkArgument(
                    job.equals(Permissions.ALL_JOBS) || Limits.NAME.matcher(job).matches(),
                    "--job '%s' is not a job name",
                    job);
        }
        writeCredentials(
                CertificateAuthority.load(caDirectory), directory, new Permissions(Set.of(role), jobNames), options);
    }

    private void writeCredentials(
            CertificateAuthority authority, Path directory, Permissions permissions, CertificateOptions options)
            throws IOException, GeneralSecurityException {
        Instant expiry = Instant.now().plus(options.validity).truncatedTo(ChronoUnit.SECONDS);
        authority.issueCredentials(directory, permissions, options.hosts, expiry);
        command.commandLine()
                .getOut()
                .printf("%s: %s, valid until %s%n", directory, String.join(" ", permissions.toUris()), expiry);
    }
}

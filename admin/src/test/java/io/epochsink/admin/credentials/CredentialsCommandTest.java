package io.epochsink.admin.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.security.Permissions;
import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.security.TlsCredentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CredentialsCommandTest {
    @TempDir
    Path directory;

    private final StringWriter errors = new StringWriter();

    @BeforeEach
    void createAuthority() {
        assertThat(runCommand("init", directory.toString())).isZero();
    }

    @Test
    void issuesWriterCredentialsForTheNamedJobsOnly() throws IOException {
        assertThat(issueCredentials("--role=writer", "--job=a,b")).isZero();

        assertThat(TlsCredentials.load(directory.resolve("issued")).getPermissions())
                .isEqualTo(new Permissions(Set.of(Role.WRITER), Set.of("a", "b")));
        assertThat(Files.getPosixFilePermissions(directory.resolve("issued/tls.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void neverOverwritesAKey() throws IOException {
        String key = Files.readString(directory.resolve("ca/ca.key"));

        assertThat(runCommand("init", directory.toString())).isNotZero();
        assertThat(directory.resolve("ca/ca.key")).hasContent(key);
    }

    @Test
    void refusesAWriterWithoutJobs() {
        assertThat(issueCredentials("--role=writer")).isNotZero();
        assertThat(errors.toString()).contains("--job is required");
    }

    @Test
    void loadingNamesTheInvalidFile() throws IOException {
        Path admin = directory.resolve("admin");
        Files.writeString(admin.resolve("tls.key"), "not a key");

        assertThatThrownBy(() -> TlsCredentials.load(admin))
                .hasMessageContaining("tls.key is not an unencrypted PKCS #8 key");
        assertThatThrownBy(() -> TlsCredentials.load(directory)).hasMessageContaining("tls.crt does not exist");
    }

    private int issueCredentials(String... arguments) {
        return runCommand(Stream.concat(
                        Stream.of("issue", directory.resolve("issued").toString(), "--ca=" + directory.resolve("ca")),
                        Stream.of(arguments))
                .toArray(String[]::new));
    }

    private int runCommand(String... arguments) {
        return new CommandLine(new CredentialsCommand())
                .setErr(new PrintWriter(errors, true))
                .execute(arguments);
    }
}

package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsink.protocol.security.TransportSecurity;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** These tests only parse arguments; nothing listens. */
class CoordinatorOptionsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--listen=192.0.2.1:7401",
                "--raft-listen=192.0.2.1:7402",
                "--http-listen=0.0.0.0:7403",
                "--advertise=c0.example:7401",
                "--peers=c0=127.0.0.1:7402,c1=c1.example:7402"
            })
    void refusesPlaintextBeyondLoopbackUnlessAllowed(String argument) {
        assertThatThrownBy(() -> parseArguments(argument)).hasMessageContaining("refusing plaintext");
        assertThat(parseArguments(argument, "--allow-plaintext").cluster().security())
                .isSameAs(TransportSecurity.UNRESTRICTED_PLAINTEXT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --listen=0.0.0.0:7401                | --advertise
            --raft-listen=0.0.0.0:7402           | --peers c0=HOST:PORT
            --listen=7401                        | '7401' is not HOST:PORT
            --peers=127.0.0.1:7402               | is not ID=HOST:PORT
            --peers=c0=[::1]:1,c0=[::1]:2        | lists 'c0' twice
            --peers=c1=127.0.0.1:7402            | do not include this node's id
            --session-timeout=5                  | expected a duration
            --max-connections=0                  | must be positive
            """, quoteCharacter = '"')
    void namesTheInvalidArgument(String argument, String expectedMessage) {
        assertThatThrownBy(() -> parseArguments(argument, "--allow-plaintext")).hasMessageContaining(expectedMessage);
    }

    @Test
    void bootstrapsWithoutBeingAskedOnlyAsASingleNode() {
        assertThat(parseArguments().cluster().bootstrap()).isTrue();
        assertThat(parseArguments("--peers=c0=127.0.0.1:7402,c1=127.0.0.1:7412")
                        .cluster()
                        .bootstrap())
                .isFalse();
    }

    private static ServerConfig parseArguments(String... arguments) {
        return TestServers.parseArguments(Stream.concat(Stream.of("--data-directory=unused"), Stream.of(arguments))
                .toList());
    }
}

package io.epochsink.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.Releases;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void currentReleaseIsTheVersionOfTheBuild() throws IOException {
        assertThat(Files.readString(Path.of("pom.xml"))).contains("<version>" + Releases.CURRENT + "</version>");
    }
}

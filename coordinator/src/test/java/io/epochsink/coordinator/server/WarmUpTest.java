package io.epochsink.coordinator.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {
    @Test
    void privateJobSavesItsEpochs() {
        assertThat(WarmUp.runEpochs()).isTrue();
    }
}

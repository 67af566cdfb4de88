package io.epochsink.flink.driver;

/**
 * Identifies a run.
 *
 * @param variant empty for a system's current version with its default settings
 */
record RunLabel(String scenario, long seed, String system, String variant) {
    String formatSystem() {
        return variant.isEmpty() ? system : system + "-" + variant;
    }

    String formatFileName() {
        return scenario + "-seed" + seed + "-" + formatSystem();
    }
}

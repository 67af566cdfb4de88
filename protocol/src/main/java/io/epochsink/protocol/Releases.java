package io.epochsink.protocol;

/** The releases whose processes can run beside this one. The stored data of every release stays readable. */
public final class Releases {
    /** The state version and the writer feature version of release 0.4.0. */
    public static final int MIN_VERSION = 4;

    private Releases() {}

    /** Returns the refusal of {@code process}, such as "node 'c1'", with the upgrade path. */
    public static String describeOutdated(String process) {
        return process
                + " runs a release before 0.4.0, which cannot run beside this one. Stop every process of that release"
                + " and restart it with this one, or upgrade them to 0.4.0 first";
    }
}

package io.epochsink.coordinator.state;

/** An experiment: send an epoch on top of its predecessor's unconfirmed snapshot. See journal/commit-scheduling.md. */
public enum Pipelining {
    OFF,
    /** The pipelined call counts as the first call on its base. */
    WAIT,
    /** A further call is sent as soon as the base is confirmed, in case the pipelined one came too early. */
    RESEND;

    public static final Pipelining MODE = valueOf(System.getProperty("epochsink.pipelining", "OFF"));
}

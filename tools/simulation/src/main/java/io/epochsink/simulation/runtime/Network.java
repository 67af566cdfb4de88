package io.epochsink.simulation.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** Ordered channels between machines. Like TCP, a partition holds messages back and delivers them when it heals. */
public final class Network {
    /** Stands for the replicated log's quorum in a partition. */
    public static final String LOG = "log";
    /** Stands for the catalog and the object store in a partition. */
    public static final String STORE = "store";

    private record Link(String from, String to) {}

    private final Scheduler scheduler;
    private final Set<Link> blockedLinks = new LinkedHashSet<>();
    private final Map<String, Duration> extraDelays = new HashMap<>();
    private final List<Channel> heldChannels = new ArrayList<>();
    private final double maxDelayMillis;

    public Network(Scheduler scheduler, Duration maxDelay) {
        this.scheduler = scheduler;
        maxDelayMillis = maxDelay.toNanos() / 1e6;
    }

    public Channel openChannel(String from, String to) {
        return new Channel(new Link(from, to));
    }

    public boolean isBlocked(String from, String to) {
        return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(from, to));
    }

    public void block(String from, String to) {
        blockedLinks.add(new Link(from, to));
    }

    public void unblock(String from, String to) {
        blockedLinks.remove(new Link(from, to));
        List<Channel> channels = List.copyOf(heldChannels);
        heldChannels.clear();
        channels.forEach(Channel::scheduleDelivery);
    }

    /** Delays every message that {@code machine} sends. */
    public void setExtraDelay(String machine, Duration delay) {
        extraDelays.put(machine, delay);
    }

    /** Delivers actions in the order in which they were sent. */
    public final class Channel {
        private record Message(long dueNanos, Runnable delivery) {}

        private final Link link;
        private final Queue<Message> messages = new ArrayDeque<>();

        private Channel(Link link) {
            this.link = link;
        }

        public void send(Runnable delivery) {
            Duration delay = scheduler
                    .drawDuration(maxDelayMillis / 10, maxDelayMillis)
                    .plus(extraDelays.getOrDefault(link.from(), Duration.ZERO));
            messages.add(new Message(scheduler.getNowNanos() + delay.toNanos(), delivery));
            if (messages.size() == 1) {
                scheduleDelivery();
            }
        }

        private void scheduleDelivery() {
            scheduler.schedule(
                    Duration.ofNanos(messages.element().dueNanos() - scheduler.getNowNanos()), this::deliverMessage);
        }

        private void deliverMessage() {
            if (isBlocked(link.from(), link.to())) {
                heldChannels.add(this);
                return;
            }
            Message message = messages.remove();
            if (!messages.isEmpty()) {
                scheduleDelivery();
            }
            message.delivery().run();
        }
    }
}

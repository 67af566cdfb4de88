package io.epochsink.simulation;

import io.epochsink.coordinator.node.NodeStream;
import io.epochsink.coordinator.node.WriterConnection;
import io.epochsink.protocol.v1.CoordinatorBatch;
import io.epochsink.protocol.v1.CoordinatorMessage;
import io.epochsink.protocol.v1.WriterBatch;
import io.epochsink.protocol.v1.WriterMessage;
import io.epochsink.simulation.runtime.Network;
import io.epochsink.simulation.runtime.SimulatedProcess;
import io.epochsink.writer.session.Transport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of one stream between a writer process and a node. It is harsher than gRPC: while faults are on, a job's
 * message may arrive a second time, seconds later and out of order.
 */
final class SimulatedStream implements Transport.Stream, WriterConnection {
    private final World world;
    private final boolean supportsGroups;
    private final SimulatedProcess writerProcess;
    private final Transport.Listener listener;
    private final Network.Channel toNode;
    private final Network.Channel toWriter;
    private @Nullable SimulatedProcess nodeProcess;
    private @Nullable NodeStream nodeStream;
    private boolean closedAtWriter;

    SimulatedStream(World world, WriterMachine writer, CoordinatorMachine coordinator, Transport.Listener listener) {
        this.world = world;
        this.listener = listener;
        supportsGroups = writer.supportsGroups;
        writerProcess = writer.getProcess();
        toNode = world.network.openChannel(writer.name, coordinator.name);
        toWriter = world.network.openChannel(coordinator.name, writer.name);
        writer.addConnection(this::abort);
        toNode.send(() -> {
            if (coordinator.isRunning()) {
                nodeProcess = coordinator.getProcess();
                coordinator.addConnection(() -> close("connection reset"));
                nodeProcess.execute(() -> nodeStream = coordinator.getNode().openStream(this));
            } else {
                close("connection refused");
            }
        });
    }

    @Override
    public void send(WriterBatch sent) {
        WriterBatch batch = supportsGroups ? sent : clearGroupSupport(sent);
        deliverToNode(stream -> stream.onBatch(batch));
        for (WriterMessage message : batch.getMessagesList()) {
            world.scheduler.addToTrace(message.getSerializedSize());
            if (!message.hasHello()) {
                repeatLater(() -> deliverToNode(stream -> stream.onBatch(
                        WriterBatch.newBuilder().addMessages(message).build())));
            }
        }
    }

    @Override
    public void finish() {
        abort();
    }

    @Override
    public void abort() {
        closedAtWriter = true;
        deliverToNode(NodeStream::onClose);
    }

    @Override
    public void send(CoordinatorBatch batch) {
        deliverToWriter(() -> listener.onBatch(batch));
        for (CoordinatorMessage message : batch.getMessagesList()) {
            world.scheduler.addToTrace(message.getSerializedSize());
            if (message.hasAlign()) {
                world.getChecker(message.getJob()).onAlignSent(message.getAlign());
            }
            // Routing relies on the order of a stream.
            if (!message.getJob().isEmpty() && !message.hasJobOwner()) {
                repeatLater(() -> deliverToWriter(() -> listener.onBatch(
                        CoordinatorBatch.newBuilder().addMessages(message).build())));
            }
        }
    }

    @Override
    public boolean authorizeJob(String job) {
        return true;
    }

    @Override
    public void close(String reason) {
        deliverToWriter(() -> {
            closedAtWriter = true;
            listener.onClosed(reason);
        });
    }

    private static WriterBatch clearGroupSupport(WriterBatch batch) {
        WriterBatch.Builder builder = batch.toBuilder();
        builder.getMessagesBuilderList().stream()
                .filter(WriterMessage.Builder::hasJoin)
                .forEach(message -> message.getJoinBuilder().clearSupportsGroups());
        return builder.build();
    }

    private void repeatLater(Runnable delivery) {
        if (world.scheduler.drawChance(world.getMessageFaultProbability())) {
            world.scheduler.schedule(world.scheduler.drawDuration(1, 10_000), delivery);
        }
    }

    private void deliverToNode(Consumer<NodeStream> action) {
        toNode.send(() -> {
            if (nodeProcess != null) {
                nodeProcess.execute(() -> {
                    if (nodeStream != null) {
                        action.accept(nodeStream);
                    }
                });
            }
        });
    }

    private void deliverToWriter(Runnable action) {
        toWriter.send(() -> writerProcess.execute(() -> {
            if (!closedAtWriter) {
                action.run();
            }
        }));
    }
}

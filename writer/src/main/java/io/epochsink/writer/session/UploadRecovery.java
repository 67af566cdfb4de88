package io.epochsink.writer.session;

import io.epochsink.protocol.v1.Align;
import io.epochsink.protocol.v1.TableLayout;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes storage for a process that was excluded during an overdue upload. Until a probe succeeds, its Joins have {@code
 * is_warming_up}, so the job readmits it only if it cannot continue otherwise.
 */
final class UploadRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(UploadRecovery.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final SessionContext context;
    private final BooleanSupplier hasSessions;
    private final Runnable onRecovery;
    /** The spec, job UUID and layout of the last Align, with the layout of a later WarmUpJob. */
    private @Nullable Align target;

    /** A successful probe clears it, so that the later refusals of one exclusion start no other. */
    private boolean isUploadOverdue;

    private boolean isProbing;

    UploadRecovery(SessionContext context, BooleanSupplier hasSessions, Runnable onRecovery) {
        this.context = context;
        this.hasSessions = hasSessions;
        this.onRecovery = onRecovery;
    }

    boolean isProbing() {
        return isProbing;
    }

    void setAlign(Align align) {
        target = Align.newBuilder()
                .setSpec(align.getSpec())
                .setJobUuid(align.getJobUuid())
                .setLayout(align.getLayout())
                .build();
    }

    void setLayout(TableLayout layout) {
        if (target != null) {
            target = target.toBuilder().setLayout(layout).build();
        }
    }

    void setUploadOverdue(boolean isOverdue) {
        isUploadOverdue = isOverdue;
    }

    /** A pool ignores {@code is_warming_up}, and moves the job instead. */
    void onExclusion() {
        if (isUploadOverdue
                && !isProbing
                && target != null
                && target.getSpec().getPool().isEmpty()) {
            LOG.warn(
                    "This process was excluded from job {} during an upload, and is a standby until it can upload",
                    target.getSpec().getName());
            isProbing = true;
            sendProbe();
        }
    }

    private void sendProbe() {
        if (target == null || !hasSessions.getAsBoolean()) {
            isProbing = false;
            return;
        }
        context.loop().whenComplete(context.stager().probeUpload(target), ignored -> finishProbing(), error -> {
            LOG.debug("The upload probe failed", error);
            context.loop().schedule(RETRY_DELAY, this::sendProbe);
        });
    }

    private void finishProbing() {
        isProbing = false;
        isUploadOverdue = false;
        onRecovery.run();
    }
}

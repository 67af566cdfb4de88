package io.epochsink.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochsink.table.api.MaintenanceStore;
import io.epochsink.table.api.Rewrite;
import io.epochsink.table.api.TableView;
import io.epochsink.table.v1.RewriteTask;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until a rewrite is committed, another client's orphan removal can delete its outputs. */
class RewriteVerificationTest extends RewritableTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyOutputIsChecked(boolean isTruncated) {
        TestJob job = startJob();
        committer.commitEpochs(job, 2);
        TableView view = committer.loadTable();
        MaintenanceStore store = committer.store().getMaintenanceStore();
        RewriteTask task = RewriteTask.newBuilder()
                .addAllInputs(Lists.transform(store.readManifests(view).join(), MaintenanceStore.LiveManifest::info))
                .setLevel(1)
                .setMaxBaseSequenceNumber(100)
                .setTargetFileBytes(1 << 20)
                .build();
        Rewrite rewrite = new Rewrite(
                view.getVersion().uuid(), task, store.runRewrite(view, task).join(), Set.of());
        List<String> outputs = fixture.listObjects(fixture.loadTable().location()).stream()
                .filter(location -> location.contains("/rewrites-"))
                .toList();
        assertThat(outputs).anyMatch(location -> location.endsWith(".parquet"));

        for (String output : outputs) {
            byte[] content = fixture.storage.getObject(output);
            assertThat(store.verifyRewrite(view, rewrite, List.of()).join()).isTrue();
            if (isTruncated) {
                fixture.storage.putObject(output, Arrays.copyOf(content, content.length - 1));
            } else {
                fixture.storage.deleteObjects(List.of(output));
            }
            assertThat(store.verifyRewrite(view, rewrite, List.of()).join())
                    .as(output)
                    .isFalse();
            fixture.storage.putObject(output, content);
        }
    }
}

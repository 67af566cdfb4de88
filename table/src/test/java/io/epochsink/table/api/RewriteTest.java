package io.epochsink.table.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.table.v1.ManifestInfo;
import io.epochsink.table.v1.RewriteResult;
import io.epochsink.table.v1.RewriteTask;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RewriteTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            no upgrade,                           2,  ,  , true
            planned after the upgrade,            3, 0, 0, true
            the same request would assign ids,    3,  ,  , false
            planned before the upgrade,           3,  , 0, false
            rolled back to before the upgrade,    3, 0,  , false
            ids assigned again after a rollback,  3, 0, 9, false
            restored to before the upgrade,       2, 0,  , false
            """)
    void appliesOnlyIfItsInputsHaveTheCurrentRowIds(
            String history, int formatVersion, @Nullable Long inputId, @Nullable Long currentId, boolean expected) {
        RewriteTask task = RewriteTask.newBuilder()
                .addInputs(createManifest(inputId))
                .setMaxBaseSequenceNumber(100)
                .build();
        TableVersion base = new TableVersion(
                "uuid",
                new SequenceNumber(5),
                1,
                Map.of(),
                Map.of(),
                formatVersion == 2 ? Map.of() : Map.of(TableVersion.FORMAT_VERSION_PROPERTY, "3"),
                Map.of(),
                Map.of(),
                List.of(),
                0,
                "");

        assertThat(new Rewrite("uuid", task, RewriteResult.getDefaultInstance(), Set.of())
                        .isApplicable(base, Rewrite.ManifestIndex.create(List.of(createManifest(currentId)))))
                .as(history)
                .isEqualTo(expected);
    }

    private static ManifestInfo createManifest(@Nullable Long firstRowId) {
        ManifestInfo.Builder manifest =
                ManifestInfo.newBuilder().setLocation("manifest").setAddedFileCount(1);
        return (firstRowId == null ? manifest : manifest.setFirstRowId(firstRowId)).build();
    }
}

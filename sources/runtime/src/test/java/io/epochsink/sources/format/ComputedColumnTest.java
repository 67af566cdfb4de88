package io.epochsink.sources.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.protocol.v1.Expression;
import io.epochsink.protocol.v1.UnknownFieldPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComputedColumnTest {
    @Test
    void requiredComputedColumnDoesNotPreventANewColumn(@TempDir Path directory) throws IOException {
        FormatFixture job = new FormatFixture(directory, Map.of(), "id long", "region string");
        Schema schema = new Schema(
                job.table.metadata.schema().findField("id"),
                job.table.metadata.schema().findField("region").asRequired());
        job.table.metadata = job.table.metadata.updateSchema(schema);
        job.spec
                .setUnknownFieldPolicy(UnknownFieldPolicy.UNKNOWN_FIELD_POLICY_ADD_COLUMN)
                .getExpressionsBuilder()
                .addColumnsBuilder()
                .setColumn("region")
                .setValue(Expression.newBuilder().setText("eu"));

        assertThat(job.listRows("{\"id\":1,\"depot\":\"north\"}".getBytes(UTF_8)))
                .containsExactly(Map.of("id", 1L, "region", "eu", "depot", "north"));
    }
}

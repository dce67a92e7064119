package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OptionalValuesTest {
  @ParameterizedTest
  @CsvSource({"2,1", "3,0"})
  void rejectsAnOmittedValueOnlyUnderEarlierPlans(int planVersion, int expectedRejectCount) {
    Schema schema = Schema.of(Field.ofInteger("value"));
    Field callee = Field.ofDigits("callee").asOptional();
    Pipeline pipeline =
        Pipeline.readFrom(schema)
            .withLong(callee, row -> 0)
            .keyBy(callee)
            .aggregate(Aggregate.count("count"));
    LocalRunner runner =
        new LocalRunner(JobCompiler.compileVersions(pipeline, (version, jar) -> pipeline, 1), 1);
    Columns records = new Columns(schema, 1);
    records.addRows(1);

    var outputs =
        runner.runBatch(
            BatchHeader.newBuilder()
                .setBatch(1)
                .setPlanVersion(planVersion)
                .setRangeCount(1)
                .build(),
            List.of(TestRange.encodeRange(0, 1, 0, records, 1)));

    assertThat(outputs.get(0).getRejects().getRowCount()).isEqualTo(expectedRejectCount);
  }
}

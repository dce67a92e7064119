package io.tallystream.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.protocol.proto.BillingHold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordExporterTest {
  /** Counts the records of a session until it is idle. */
  public static final class ExpiringJob implements Job {
    @Override
    public Pipeline definePipeline(JobParameters parameters) {
      Field session = Field.ofInteger("session");
      return Pipeline.readFrom(Schema.of(session))
          .keyBy(session)
          .aggregate(Aggregate.count("record_count"))
          .restartAfter(Duration.ofMinutes(1));
    }
  }

  @Test
  void holdsExpiryButNotBilling(@TempDir Path directory) throws IOException {
    String text =
        new ClusterTemplate()
            .setJob(new JobConfig(ExpiringJob.class.getName(), Map.of(), List.of()))
            .formatConfig();
    ClusterConfig config =
        ClusterConfig.readFile(Files.writeString(directory.resolve("cluster.conf"), text));

    BillingHold hold =
        new RecordExporter(config, Optional.empty())
            .exportRecords(directory.resolve("export"), Optional.empty())
            .resolution()
            .getHold();

    assertThat(hold.getHoldsEventTime()).isTrue();
    assertThat(hold.getPlansAllInput()).isTrue();
  }
}

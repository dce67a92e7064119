package io.tallystream.archive.store;

import static org.awaitility.Awaitility.await;

import io.tallystream.runtime.TestPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A SeaweedFS server on the loopback address, with one bucket and a credential that cannot create
 * others.
 */
public record S3Server(Process process, URI endpoint) {
  public static final String BUCKET = "archive";
  static final String ACCESS_KEY = "writer";
  static final String SECRET_KEY = "secret";

  private static final String IDENTITIES =
      """
      {"identities": [
        {"name": "admin", "credentials": [{"accessKey": "admin", "secretKey": "secret"}], "actions": ["Admin"]},
        {"name": "writer", "credentials": [{"accessKey": "writer", "secretKey": "secret"}], "actions": ["Read", "Write", "List"]}]}
      """;

  public static S3Server startServer(Path executable, Path directory) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                executable.toString(),
                "-logdir=.",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-s3.config=" + Files.writeString(directory.resolve("s3.json"), IDENTITIES)));
    var ports = IntStream.generate(() -> TestPorts.findFreeEndpoint().port()).distinct().iterator();
    int s3Port = ports.nextInt();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      command.add("-" + service + ".port=" + (service.equals("s3") ? s3Port : ports.nextInt()));
      command.add("-" + service + ".port.grpc=" + ports.nextInt());
    }
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("server.log").toFile())
            .start();
    return new S3Server(process, URI.create("http://127.0.0.1:" + s3Port));
  }

  /** Directs this JVM's S3 clients to the server. */
  public void configureClients() {
    configureClients(endpoint.toString());
  }

  static void configureClients(String endpointUrl) {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.endpointUrlS3", endpointUrl);
    System.setProperty("aws.accessKeyId", ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", SECRET_KEY);
  }

  /** Returns the variables that direct another process to the server. */
  public Map<String, String> getClientEnvironment() {
    return Map.of(
        "AWS_EC2_METADATA_DISABLED",
        "true",
        "AWS_REGION",
        "us-east-1",
        "AWS_ENDPOINT_URL_S3",
        endpoint.toString(),
        "AWS_ACCESS_KEY_ID",
        ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET_KEY);
  }

  public void createBucket() {
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .region(Region.US_EAST_1)
            .credentialsProvider(() -> AwsBasicCredentials.create("admin", SECRET_KEY))
            .build()) {
      var startup =
          await()
              .atMost(Duration.ofMinutes(2))
              .failFast("The S3 server has exited", () -> !process.isAlive())
              .ignoreExceptions();
      startup.untilAsserted(() -> client.createBucket(request -> request.bucket(BUCKET)));
      startup.untilAsserted(
          () ->
              client.putObject(
                  request -> request.bucket(BUCKET).key("ready"), RequestBody.fromString("1")));
    }
  }

  public void stopServer() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }
}

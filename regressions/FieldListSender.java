package com.example;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.RecordBatch;
import io.tallystream.client.SendException;
import io.tallystream.client.SpoolOptions;
import io.tallystream.client.TallyClient;
import io.tallystream.runtime.Endpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Sends records of EvolvingJob through a spool, prints a line for each whose future has completed,
 * and last their count. The arguments are HOST PORT SPOOL_DIRECTORY RECORD_COUNT APPENDED_FIELD...
 */
public final class FieldListSender {
  public static void main(String[] arguments) throws Exception {
    List<Field> fields =
        new ArrayList<>(List.of(Field.ofInteger("account", 0, 99), Field.ofInteger("amount")));
    for (String name : List.of(arguments).subList(4, arguments.length)) {
      fields.add((name.equals("note") ? Field.ofString(name) : Field.ofInteger(name)).asOptional());
    }
    Schema schema = new Schema(fields);
    ClientOptions options =
        ClientOptions.forReceivers(
                List.of(new Endpoint(arguments[0], Integer.parseInt(arguments[1]))))
            .withSchema(schema);
    int storedCount = 0;
    try (TallyClient client =
        TallyClient.connect(options, new SpoolOptions(Path.of(arguments[2]), 1 << 20))) {
      for (; storedCount < Integer.parseInt(arguments[3]); storedCount++) {
        RecordBatch batch =
            new RecordBatch(schema)
                .addRecord(Map.of("account", 1, "amount", 10, "note", "roaming"));
        client.sendRecords(client.assignIds(1, batch)).join();
        System.out.println("stored");
        Thread.sleep(100);
      }
      client.flush(Duration.ofSeconds(20));
    } catch (SendException
        | java.util.concurrent.CompletionException
        | java.io.IOException failure) {
      System.err.println(failure);
    }
    System.out.println(storedCount);
  }
}

package io.tallystream.protocol.schema;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.proto.FieldDefinition;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.SchemaVersion;
import java.util.List;

/** Converts between {@link JobSchemas} and {@link SchemaVersion}. */
public final class SchemaVersions {
  /** Why input with an unknown field is not accepted after a restore. */
  public static final String LOST_UPGRADE_REASON =
      "the input has an unknown field, which an upgrade that the restore omitted may have appended; repeat that 'tally job upgrade', or run 'tally cluster dismiss-loss NUMBER --schema-only' if the job has all fields";

  private SchemaVersions() {}

  /** Completes {@code upgrade}, which follows {@code currentVersion}, with its schema version. */
  public static JobUpgrade.Builder attachSchemas(
      JobUpgrade upgrade, JobVersion currentVersion, JobSchemas current, JobSchemas next) {
    JobVersion.Builder version = upgrade.getVersion().toBuilder();
    SchemaVersion schemas = describeSchemas(version.getNumber(), next);
    return schemas.equals(describeSchemas(version.getNumber(), current))
        ? upgrade.toBuilder()
            .clearSchemas()
            .setVersion(version.setSchemaNumber(currentVersion.getSchemaNumber()))
        : upgrade.toBuilder()
            .setSchemas(schemas)
            .setVersion(version.setSchemaNumber(schemas.getNumber()));
  }

  public static SchemaVersion describeSchemas(long jobVersionNumber, JobSchemas schemas) {
    return SchemaVersion.newBuilder()
        .setNumber(jobVersionNumber)
        .addAllInputFields(describeFields(schemas.inputSchema()))
        .addAllOutputFields(describeFields(schemas.outputSchema()))
        .build();
  }

  /** Returns the stored schemas of {@code version}, given those of the configured job. */
  public static JobSchemas applyVersion(JobSchemas initial, SchemaVersion version) {
    return version.getNumber() == 0
        ? initial
        : initial.evolveSchemas(
            createSchema(version.getInputFieldsList()),
            createSchema(version.getOutputFieldsList()));
  }

  /** As {@link #applyVersion}, for the input schema. */
  public static Schema applyInputFields(Schema initial, SchemaVersion version) {
    return version.getNumber() == 0
        ? initial
        : initial.evolveSchema(createSchema(version.getInputFieldsList()));
  }

  /** Returns the input schema, whose fields from {@code initialFieldCount} on are added ones. */
  public static Schema createInputSchema(SchemaVersion version, int initialFieldCount) {
    List<FieldDefinition> fields = version.getInputFieldsList();
    return createSchema(fields.subList(0, initialFieldCount)).evolveSchema(createSchema(fields));
  }

  private static List<FieldDefinition> describeFields(Schema schema) {
    return schema.fields().stream()
        .map(
            field ->
                FieldDefinition.newBuilder()
                    .setName(field.name())
                    .setType(field.type().name())
                    .setMinimum(field.minimum())
                    .setMaximum(field.maximum())
                    .setOptional(field.optional())
                    .build())
        .toList();
  }

  private static Schema createSchema(List<FieldDefinition> fields) {
    return new Schema(
        fields.stream()
            .map(
                field ->
                    new Field(
                        field.getName(),
                        FieldType.valueOf(field.getType()),
                        field.getMinimum(),
                        field.getMaximum(),
                        field.getOptional()))
            .toList());
  }
}

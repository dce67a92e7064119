package io.tallystream.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.sources.SourceCommands;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Parses messages with the descriptors of release 0.4.0, and collects what that release does not
 * know. Its {@code .proto} files and {@code protoc --descriptor_set_out} gave the resource, which
 * must never change.
 */
final class ReleasedDescriptors {
  private static final String PACKAGE_PREFIX = ".tallystream.";

  /** The types of the bytes fields that hold an encoded message. */
  private static final Map<String, String> TYPES_BY_BYTES_FIELD =
      Map.of(
          "RaftEntry.payload", "MetadataEntry",
          "LogPage.entries", "MetadataEntry",
          "ArchivedBatch.entries", "MetadataEntry");

  private static final Map<String, String> PAYLOAD_TYPES_BY_COMMAND =
      Map.of(
          JobCommands.LOOKUP_TABLE, "LookupChunk",
          JobCommands.UPGRADE, "JobUpgrade",
          ReversalCommands.TYPE, "Reversal",
          SourceCommands.UPDATE, "SourceUpdate");

  private final Map<String, DescriptorProto> messagesByName = new HashMap<>();
  private final Map<String, EnumDescriptorProto> enumsByName = new HashMap<>();
  private final SortedSet<String> unknownFields = new TreeSet<>();

  ReleasedDescriptors() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("release-0.4.binpb")) {
      for (FileDescriptorProto file : FileDescriptorSet.parseFrom(input).getFileList()) {
        addTypes("", file.getMessageTypeList(), file.getEnumTypeList());
      }
    }
  }

  /** Returns each unknown field as {@code Type.NUMBER}, and enum value as {@code Type=NUMBER}. */
  SortedSet<String> getUnknownFields() {
    return unknownFields;
  }

  void scanMessage(MessageLite message) {
    try {
      scanBytes(message.getClass().getSimpleName(), message.toByteString());
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  private void addTypes(
      String prefix, List<DescriptorProto> messages, List<EnumDescriptorProto> enums) {
    enums.forEach(type -> enumsByName.put(prefix + type.getName(), type));
    for (DescriptorProto type : messages) {
      messagesByName.put(prefix + type.getName(), type);
      addTypes(prefix + type.getName() + ".", type.getNestedTypeList(), type.getEnumTypeList());
    }
  }

  private void scanBytes(String typeName, ByteString encoded) throws IOException {
    DescriptorProto type = requireNonNull(messagesByName.get(typeName), typeName);
    CodedInputStream input = encoded.newCodedInput();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      Optional<FieldDescriptorProto> field =
          type.getFieldList().stream().filter(known -> known.getNumber() == number).findFirst();
      if (field.isEmpty()) {
        unknownFields.add(typeName + "." + number);
        input.skipField(tag);
        continue;
      }
      String fieldType =
          TYPES_BY_BYTES_FIELD.getOrDefault(
              typeName + "." + field.get().getName(),
              field.get().getTypeName().replace(PACKAGE_PREFIX, ""));
      if (messagesByName.containsKey(fieldType)) {
        scanBytes(fieldType, input.readBytes());
      } else if (!enumsByName.containsKey(fieldType)) {
        input.skipField(tag);
      } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
        scanEnum(fieldType, input.readEnum());
      } else {
        for (CodedInputStream packed = input.readBytes().newCodedInput(); !packed.isAtEnd(); ) {
          scanEnum(fieldType, packed.readEnum());
        }
      }
    }
    if (typeName.equals("ControlCommand")) {
      ControlCommand command = ControlCommand.parseFrom(encoded);
      if (PAYLOAD_TYPES_BY_COMMAND.containsKey(command.getType())) {
        scanBytes(PAYLOAD_TYPES_BY_COMMAND.get(command.getType()), command.getPayload());
      }
    }
  }

  private void scanEnum(String typeName, int number) {
    if (enumsByName.get(typeName).getValueList().stream()
        .noneMatch(value -> value.getNumber() == number)) {
      unknownFields.add(typeName + "=" + number);
    }
  }
}

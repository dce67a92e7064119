package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The source names under which a file and its replacements are registered. */
public record ReplacementNames(SourceStore registry) {
  private static final Pattern REPLACEMENT_PATTERN =
      Pattern.compile("(.*) \\(replacement [1-9][0-9]*\\)", Pattern.DOTALL);

  static String formatName(String originalName, int replacementCount) {
    return replacementCount == 0
        ? originalName
        : originalName + " (replacement " + replacementCount + ")";
  }

  /** Returns {@code sourceName} without its replacement number. */
  static String getOriginalName(String sourceName) {
    Matcher parts = REPLACEMENT_PATTERN.matcher(sourceName);
    return parts.matches() ? parts.group(1) : sourceName;
  }

  static String formatUnfinishedKey(String sourceName) {
    return FileKeys.formatUnfinishedKey(
        FileRows.deriveNameStream(getOriginalName(sourceName)).siteId());
  }

  /**
   * Logs the end of the replacement that registered {@code sourceName}. Returns false if it has
   * ended before, or another has superseded it.
   */
  public boolean endReplacement(String sourceName) {
    String key = formatUnfinishedKey(sourceName);
    boolean wasUnfinished = false;
    for (ByteString value = registry.readValue(key);
        !value.isEmpty() && FileKeys.parseUnfinished(value).getSourceName().equals(sourceName);
        value = registry.readValue(key)) {
      wasUnfinished = true;
      registry.compareAndSet(key, value, ByteString.EMPTY);
    }
    return wasUnfinished;
  }

  /**
   * Closes the ids of every replaced file, which a replacement below feature level 5 leaves open.
   */
  public void closeReplacedIds() {
    Map<String, FileEntry> entriesByName = new TreeMap<>();
    registry.listValues(FileKeys.ENTRY_PREFIX).values().stream()
        .flatMap(value -> FileKeys.findValidEntry(value).stream())
        .filter(entry -> !entry.getSourceName().isEmpty())
        .forEach(entry -> entriesByName.put(entry.getSourceName(), entry));
    RecordIdSet ids = new RecordIdSet();
    for (String name : entriesByName.keySet()) {
      for (int number = 0; entriesByName.containsKey(formatName(name, number + 1)); number++) {
        FileIds.addAssignedIds(
            Objects.requireNonNull(entriesByName.get(formatName(name, number))), ids);
      }
    }
    FileIds.storeClosedIds(registry, ids);
  }

  /** Returns the entries of the original and its replacements, oldest first. */
  List<FileEntry> listEntries(String originalName) {
    List<FileEntry> entries = new ArrayList<>();
    while (true) {
      ByteString value = readEntry(formatName(originalName, entries.size()));
      if (value.isEmpty()) {
        return entries;
      }
      entries.add(FileKeys.parseEntry(value));
    }
  }

  /** Returns the name of the latest replacement, if {@code sourceName} is an earlier version. */
  Optional<String> findSuccessor(String sourceName) {
    String originalName = getOriginalName(sourceName);
    List<FileEntry> entries = listEntries(originalName);
    for (int index = 0; index < entries.size() - 1; index++) {
      if (formatName(originalName, index).equals(sourceName)) {
        return Optional.of(formatName(originalName, entries.size() - 1));
      }
    }
    return Optional.empty();
  }

  /**
   * Refuses a replaced name, one whose replacement is unfinished, and a replacement's name that
   * {@code --replace} has not registered.
   */
  void checkCurrentName(String sourceName, String outcome) {
    ByteString unfinished = registry.readValue(formatUnfinishedKey(sourceName));
    if (!unfinished.isEmpty()) {
      throw new MalformedDataException(
          "%s (%s)"
              .formatted(
                  FileKeys.describeUnfinished(FileKeys.parseUnfinished(unfinished).getSourceName()),
                  outcome));
    }
    Optional<String> successor = findSuccessor(sourceName);
    if (successor.isPresent()) {
      throw new MalformedDataException(
          "the file with --source-name=%s was replaced, and its records are reversed; the current one has --source-name=%s (%s)"
              .formatted(sourceName, AlarmCommands.quoteArgument(successor.get()), outcome));
    }
    String originalName = getOriginalName(sourceName);
    if (!originalName.equals(sourceName) && readEntry(sourceName).isEmpty()) {
      throw new MalformedDataException(
          "--source-name=%s is not registered; only 'tally send --replace --source-name=%s' creates such a name (%s)"
              .formatted(sourceName, AlarmCommands.quoteArgument(originalName), outcome));
    }
  }

  private ByteString readEntry(String sourceName) {
    return registry.readValue(
        FileKeys.formatEntryKey(FileRows.deriveNameStream(sourceName).siteId()));
  }
}

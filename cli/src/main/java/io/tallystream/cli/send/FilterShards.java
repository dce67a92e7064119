package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.FilterShard;
import io.tallystream.protocol.proto.FilterShardSet;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The further filters of the files whose rows saturate one {@link RowFilter}. They take the space
 * that those filters leave, newest first. A missing or outdated shard excludes no row, so they are
 * written after the registration, and an interrupted update is harmless.
 */
record FilterShards(SourceStore registry) {
  private static final int MIN_FEATURE_LEVEL = 5;

  /** Gives a shard about 16 bits per row. */
  private static final int SHARD_ROW_COUNT = 1 << 17;

  private static final int MAX_SHARD_COUNT = 14;
  private static final int MAX_SHARD_BYTES = SourceCommands.MAX_VALUE_BYTES - 64;

  /** Returns the shards of a file's latest version by index, or none unless all are stored. */
  List<RowFilter> readShards(long sourceHash) {
    ByteString value = registry.readValue(FileKeys.formatShardSetKey(sourceHash));
    if (value.isEmpty()) {
      return List.of();
    }
    FilterShardSet set = FileKeys.parseShardSet(value);
    String prefix = FileKeys.formatShardPrefix(sourceHash);
    Map<String, ByteString> valuesByKey = registry.listValues(prefix);
    List<RowFilter> shards = new ArrayList<>();
    for (int index = 0; index < set.getShardCount(); index++) {
      FilterShard shard =
          FileKeys.parseShard(valuesByKey.getOrDefault(prefix + index, ByteString.EMPTY));
      if (shard.getRowCount() != set.getRowCount()) {
        return List.of();
      }
      shards.add(new RowFilter(shard.getFilter()));
    }
    return set.getRowCount() == readRowCount(sourceHash) ? shards : List.of();
  }

  static RowFilter selectShard(List<RowFilter> shards, long rowHash) {
    return shards.get((int) (rowHash % shards.size()));
  }

  /** Stores the shards of {@code rows} if it needs any, and evicts those above {@code maxBytes}. */
  void updateShards(long sourceHash, FileRows rows, long maxBytes) throws IOException {
    long rowCount = rows.getRowCount();
    int shardCount = (int) Math.min(MAX_SHARD_COUNT, 1 + (rowCount - 1) / SHARD_ROW_COUNT);
    long freeCount = maxBytes / SourceCommands.MAX_VALUE_BYTES;
    boolean storesShards =
        shardCount > 1
            && shardCount <= freeCount
            && registry.readFeatureLevel() >= MIN_FEATURE_LEVEL
            && rowCount == readRowCount(sourceHash);
    freeCount -= storesShards ? shardCount : 0;
    String ownKey = FileKeys.formatShardSetKey(sourceHash);
    List<Map.Entry<String, ByteString>> sets =
        new ArrayList<>(registry.listValues(FileKeys.SHARD_SET_PREFIX).entrySet());
    sets.sort(
        Comparator.comparingLong(set -> -FileKeys.parseShardSet(set.getValue()).getOrdinal()));
    for (Map.Entry<String, ByteString> set : sets) {
      if (!(storesShards && set.getKey().equals(ownKey))) {
        freeCount -= FileKeys.parseShardSet(set.getValue()).getShardCount();
        if (freeCount < 0) {
          deleteShards(set.getKey(), set.getValue());
        }
      }
    }
    if (storesShards) {
      long ordinal =
          sets.isEmpty() ? 0 : FileKeys.parseShardSet(sets.get(0).getValue()).getOrdinal() + 1;
      storeShards(
          sourceHash,
          rows,
          FilterShardSet.newBuilder()
              .setRowCount(rowCount)
              .setShardCount(shardCount)
              .setOrdinal(ordinal)
              .build());
    }
  }

  private long readRowCount(long sourceHash) {
    return FileKeys.getRowCount(
        FileKeys.parseEntry(registry.readValue(FileKeys.formatEntryKey(sourceHash))));
  }

  /** The set precedes its shards, so that their space is always counted. */
  private void storeShards(long sourceHash, FileRows rows, FilterShardSet set) throws IOException {
    List<RowFilter> shards =
        Stream.generate(
                () -> new RowFilter(set.getRowCount() / set.getShardCount(), MAX_SHARD_BYTES))
            .limit(set.getShardCount())
            .toList();
    rows.visitCells(
        0,
        cells -> {
          long hash = RowSummary.hashCells(cells);
          selectShard(shards, hash).addHash(hash);
          return true;
        });
    String setKey = FileKeys.formatShardSetKey(sourceHash);
    String prefix = FileKeys.formatShardPrefix(sourceHash);
    Map<String, ByteString> valuesByKey = registry.listValues(prefix);
    List<SourceUpdate.Change> changes = new ArrayList<>();
    changes.add(
        SourceCommands.createChange(setKey, registry.readValue(setKey), set.toByteString()));
    for (int index = 0; index < shards.size(); index++) {
      FilterShard shard =
          FilterShard.newBuilder()
              .setRowCount(set.getRowCount())
              .setFilter(shards.get(index).encodeFilter())
              .build();
      changes.add(
          SourceCommands.createChange(
              prefix + index,
              valuesByKey.getOrDefault(prefix + index, ByteString.EMPTY),
              shard.toByteString()));
    }
    applyChanges(changes);
  }

  private void deleteShards(String setKey, ByteString setValue) {
    List<SourceUpdate.Change> changes = new ArrayList<>();
    registry
        .listValues(FileKeys.formatShardPrefix(FileKeys.parseSourceHash(setKey)))
        .forEach(
            (key, value) -> changes.add(SourceCommands.createChange(key, value, ByteString.EMPTY)));
    changes.add(SourceCommands.createChange(setKey, setValue, ByteString.EMPTY));
    applyChanges(changes);
  }

  /** Applies {@code changes} in order, in as few updates as fit, and stops at a conflict. */
  private void applyChanges(List<SourceUpdate.Change> changes) {
    SourceUpdate.Builder update = SourceUpdate.newBuilder();
    for (SourceUpdate.Change change : changes) {
      if (update.clone().addChanges(change).build().getSerializedSize()
          > SourceCommands.MAX_UPDATE_BYTES) {
        if (!registry.compareAndSet(update.build())) {
          return;
        }
        update.clear();
      }
      update.addChanges(change);
    }
    registry.compareAndSet(update.build());
  }
}

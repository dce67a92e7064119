package io.tallystream.protocol.archive;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.ArchiveManifest;
import io.tallystream.protocol.proto.ArchivePosition;
import io.tallystream.protocol.proto.ArchivedFile;
import io.tallystream.protocol.proto.BlockFile;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.Segment;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * Reads an archive, also while a cluster writes it. Every method blocks, and throws {@link
 * InvalidArchiveException} for an object that is missing, damaged or foreign.
 */
public record ArchiveReader(ObjectStore store) {
  /** Receives the manifests of a chain in order. */
  public interface ManifestVisitor {
    void visitManifest(ArchiveManifest manifest) throws IOException;
  }

  public Optional<ArchiveManifest> findManifest(long index) throws IOException {
    Optional<ArchiveManifest> manifest =
        ArchiveObjects.findMessage(
            store, ArchiveLayout.getManifestKey(index), ArchiveManifest.parser());
    if (manifest.isPresent() && manifest.get().getIndex() != index) {
      throw createFailure(index, "holds the manifest of index " + manifest.get().getIndex());
    }
    return manifest;
  }

  public ArchiveManifest readManifest(long index) throws IOException {
    return findManifest(index).orElseThrow(() -> createFailure(index, "is missing"));
  }

  /** Returns the index from which retention has kept every manifest. */
  public long findFirstIndex() throws IOException {
    return findGreatestNumber(ArchiveLayout.RETENTION).orElse(0);
  }

  /**
   * Returns the greatest index of a manifest. It lists the objects, so that a missing manifest is
   * not mistaken for the end of the chain.
   */
  public long findLastIndex() throws IOException {
    return findLastIndex(findFirstIndex());
  }

  /** Like {@link #findLastIndex()}, but ignores the groups before that of {@code firstIndex}. */
  public long findLastIndex(long firstIndex) throws IOException {
    return findLastNumber(firstIndex, ArchiveLayout::getManifestGroupKey);
  }

  /** Returns the retained manifest with the greatest index up to {@code maxIndex}. */
  public Optional<ArchiveManifest> findLastManifest(long maxIndex) throws IOException {
    Optional<ArchiveManifest> manifest = findManifest(maxIndex);
    if (manifest.isPresent()) {
      return manifest;
    }
    long firstIndex = findFirstIndex();
    for (long index = maxIndex;
        index >= firstIndex;
        index -= index % ArchiveLayout.GROUP_SIZE + 1) {
      Optional<Long> lastIndex =
          listNumbers(ArchiveLayout.getManifestGroupKey(index)).stream()
              .filter(number -> number <= maxIndex)
              .max(Long::compare);
      if (lastIndex.isPresent()) {
        return findManifest(lastIndex.get());
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the index at which the chain must end. It exceeds {@link #findLastIndex(long)} if a
   * receipt shows that the last manifests are missing.
   */
  public long findRequiredIndex(long firstIndex) throws IOException {
    return findLastNumber(findLastIndex(firstIndex), ArchiveLayout::getReceiptGroupKey);
  }

  private long findLastNumber(long firstIndex, LongFunction<ObjectKey> groupKeysByIndex)
      throws IOException {
    long lastIndex = firstIndex;
    for (long index = firstIndex; ; index += ArchiveLayout.GROUP_SIZE) {
      OptionalLong greatest = findGreatestNumber(groupKeysByIndex.apply(index));
      if (greatest.isEmpty()) {
        return lastIndex;
      }
      lastIndex = Math.max(lastIndex, greatest.getAsLong());
    }
  }

  /**
   * Visits the manifests from {@code firstIndex} up to and including {@code lastIndex}, each after
   * checking its link to the previous one.
   *
   * @return the last manifest
   */
  public ArchiveManifest readChain(long firstIndex, long lastIndex, ManifestVisitor visitor)
      throws IOException {
    ArchiveManifest manifest = readManifest(firstIndex);
    visitor.visitManifest(manifest);
    for (long index = firstIndex + 1; index <= lastIndex; index++) {
      ArchiveManifest next = readManifest(index);
      checkLink(manifest, next);
      visitor.visitManifest(next);
      manifest = next;
    }
    return manifest;
  }

  /** Checks that {@code next} continues the chain that ends with {@code previous}. */
  public void checkLink(ArchiveManifest previous, ArchiveManifest next) throws IOException {
    long index = next.getIndex();
    if (!next.getClusterId().equals(previous.getClusterId())) {
      throw createFailure(
          index,
          "belongs to cluster %s, expected %s"
              .formatted(next.getClusterId(), previous.getClusterId()));
    }
    if (!next.getPreviousHash().equals(ManifestChain.getPosition(previous).getHash())) {
      throw createFailure(index, "does not have the hash of the previous manifest");
    }
    if (next.hasClaim()
        ? next.getTimeline() <= previous.getTimeline()
        : next.getTimeline() != previous.getTimeline()) {
      throw createFailure(
          index,
          "has timeline %d after timeline %d"
              .formatted(next.getTimeline(), previous.getTimeline()));
    }
    if (next.getArchivedBatch().getFollowsGap()
        ? next.getBatch() <= previous.getBatch()
        : next.getBatch() != previous.getBatch() + (next.hasClaim() ? 0 : 1)) {
      throw createFailure(
          index, "has batch %d after batch %d".formatted(next.getBatch(), previous.getBatch()));
    }
  }

  /** Returns the encoded blocks of each range of a manifest's plan, by range index. */
  public List<List<ByteSlice>> readRangeBlocks(ArchiveManifest manifest) throws IOException {
    record BlockId(Segment segment, long index) {}
    Map<BlockId, ByteSlice> blocksById = new HashMap<>();
    for (ArchivedFile file : manifest.getArchivedBatch().getBlockFilesList()) {
      ByteSlice content = ArchiveObjects.readFile(store, file);
      for (BlockFile.Part part :
          ByteStrings.parseMessage(BlockFile.parser(), content).getPartsList()) {
        long index = part.getInterval().getStart();
        for (ByteString block : part.getBlocksList()) {
          blocksById.put(
              new BlockId(part.getInterval().getSegment(), index++), ByteStrings.toSlice(block));
        }
      }
    }
    List<List<ByteSlice>> blocksByRange = new ArrayList<>();
    for (PlanRange range : manifest.getArchivedBatch().getPlan().getRangesList()) {
      List<ByteSlice> blocks = new ArrayList<>();
      for (long index = range.getBlocks().getStart(); index < range.getBlocks().getEnd(); index++) {
        ByteSlice block = blocksById.get(new BlockId(range.getBlocks().getSegment(), index));
        if (block == null) {
          throw createFailure(
              manifest.getIndex(),
              "names no file with block %d of range %d".formatted(index, range.getRangeIndex()));
        }
        blocks.add(block);
      }
      blocksByRange.add(blocks);
    }
    return blocksByRange;
  }

  /** Checks that the chain includes a position that a cluster has logged. */
  public void checkPosition(ArchivePosition position) throws IOException {
    if (!ManifestChain.getPosition(readManifest(position.getIndex())).equals(position)) {
      throw createFailure(position.getIndex(), "is not the manifest that this cluster wrote");
    }
  }

  /**
   * Checks that the store lists every manifest from {@code firstIndex} to {@code end}, and that it
   * has {@code end}.
   */
  public void checkManifestsExist(long firstIndex, ArchivePosition end) throws IOException {
    checkPosition(end);
    List<Long> groupIndexes = List.of();
    for (long index = firstIndex; index < end.getIndex(); index++) {
      if (index == firstIndex || index % ArchiveLayout.GROUP_SIZE == 0) {
        groupIndexes = listNumbers(ArchiveLayout.getManifestGroupKey(index));
      }
      if (!groupIndexes.contains(index)) {
        throw createFailure(index, "is missing");
      }
    }
  }

  /** Checks that the store holds no archive of another cluster. */
  public void checkOwner(String clusterId) throws IOException {
    String owner = findManifest(0).map(ArchiveManifest::getClusterId).orElse(clusterId);
    if (!owner.equals(clusterId)) {
      throw createFailure(0, "belongs to cluster %s, expected %s".formatted(owner, clusterId));
    }
  }

  /**
   * Checks that the store holds no archive, other than the first claim of {@code clusterId} without
   * a backup.
   */
  public void checkUnused(String clusterId) throws IOException {
    checkOwner(clusterId);
    long lastIndex = findLastIndex();
    if (lastIndex > 0) {
      throw createFailure(lastIndex, "exists already. Choose an empty directory or prefix");
    }
    Optional<ObjectKey> backupKey = new BackupCatalog(store).findLatestKey();
    if (backupKey.isPresent()) {
      throw new InvalidArchiveException(
          store,
          backupKey.get(),
          "is a cluster's backup. Restore it, or choose an empty directory or prefix");
    }
  }

  /** Returns the numbers with which the names below {@code parent} start, in ascending order. */
  List<Long> listNumbers(ObjectKey parent) throws IOException {
    return store.listObjects(parent).stream()
        .flatMapToLong(key -> ArchiveLayout.parseNumber(key).stream())
        .boxed()
        .toList();
  }

  private OptionalLong findGreatestNumber(ObjectKey parent) throws IOException {
    return listNumbers(parent).stream().mapToLong(Long::longValue).max();
  }

  private InvalidArchiveException createFailure(long index, String problem) {
    return new InvalidArchiveException(store, ArchiveLayout.getManifestKey(index), problem);
  }
}

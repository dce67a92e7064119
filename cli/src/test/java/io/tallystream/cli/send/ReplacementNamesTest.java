package io.tallystream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.sources.ClosedIds;
import io.tallystream.protocol.sources.FileKeys;
import org.junit.jupiter.api.Test;

class ReplacementNamesTest {
  @Test
  void closesReplacedIdsBesideAMalformedEntry() {
    FileSenderFixture cluster = new FileSenderFixture();
    cluster.sendFile("a/b", "north");
    cluster.sendFile("c/d", ReplacementNames.formatName("north", 1));
    // Release 0.4.0 did not validate entries.
    cluster.compareAndSet(
        FileKeys.formatEntryKey(1), ByteString.EMPTY, ByteString.copyFrom(new byte[] {-1}));
    ReplacementNames names = new ReplacementNames(cluster);

    names.closeReplacedIds();

    RecordIdSet expectedIds = new RecordIdSet();
    FileIds.addAssignedIds(names.listEntries("north").get(0), expectedIds);
    assertThat(cluster.listValues(ClosedIds.KEY_PREFIX))
        .isEqualTo(ClosedIds.encodeEntries(expectedIds));
  }
}

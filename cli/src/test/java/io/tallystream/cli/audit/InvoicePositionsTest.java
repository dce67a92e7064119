package io.tallystream.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.TimelineStatus.Branch;
import java.util.List;
import org.junit.jupiter.api.Test;

class InvoicePositionsTest {
  private final InvoicePositions former = createPositions(0, new Branch(0, 0), new Branch(-2, 9));
  private final InvoicePositions restored =
      createPositions(1, new Branch(0, 0), new Branch(-2, 5), new Branch(3, 20));

  @Test
  void acceptsPositionOfRestoredBatch() {
    assertThat(former.formatPosition(5)).isEqualTo("5-fffffffe");
    former.checkPosition("5");
    restored.checkPosition("0");
    restored.checkPosition("5-fffffffe");
    restored.checkPosition(restored.formatPosition(6));
  }

  @Test
  void refusesPositionOfLostBatch() {
    assertThatThrownBy(() -> restored.checkPosition(former.formatPosition(6)))
        .hasMessageContaining("a restore lost");
    assertThatThrownBy(() -> restored.checkPosition("6")).hasMessageContaining("ambiguous");
  }

  private static InvoicePositions createPositions(int historyNumber, Branch... branches) {
    Branch last = branches[branches.length - 1];
    return new InvoicePositions(
        new TimelineStatus(
            "cluster",
            historyNumber,
            last.lastBatch(),
            last.id(),
            false,
            List.of(),
            "",
            List.of(branches)));
  }
}

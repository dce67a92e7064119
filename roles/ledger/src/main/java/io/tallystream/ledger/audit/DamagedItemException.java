package io.tallystream.ledger.audit;

import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;

/**
 * A read met an item that awaits its repair from another copy. The store stays usable, and the
 * caller tries again later.
 */
public final class DamagedItemException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedItemException(long batch, CorruptDataException cause) {
    super("an audit item of batch=%d awaits its repair".formatted(batch), cause);
  }
}

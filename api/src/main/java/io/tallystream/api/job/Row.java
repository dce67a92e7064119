package io.tallystream.api.job;

import io.tallystream.api.data.Field;

/** A view of one row, valid only during the call that receives it. Fields match by name. */
public interface Row {
  /** Returns the stored value of a field of any type except string. */
  long getLong(Field field);

  /** Returns the text of a string or digits field. */
  String getString(Field field);

  BatchContext getBatchContext();
}

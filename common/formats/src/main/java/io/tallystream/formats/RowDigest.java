package io.tallystream.formats;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The SHA-256 of cells by row: a number as 8 little-endian bytes, and a string as its length in
 * that form followed by its UTF-8 bytes. Record ids depend on it, so it must never change.
 */
public final class RowDigest {
  private final ByteWriter rowBytes = new ByteWriter(256);
  private final MessageDigest digest = createDigest();

  /** Leaves out the fields that a job upgrade has added, so that no upgrade changes a hash. */
  public void addRow(Columns rows, int rowIndex) {
    rowBytes.clear();
    for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
      if (rows.getSchema().getField(fieldIndex).added()) {
        continue;
      }
      if (rows.getSchema().getField(fieldIndex).type() == FieldType.STRING) {
        ByteSlice text = rows.getUtf8(fieldIndex, rowIndex);
        rowBytes.writeLong(text.length());
        rowBytes.writeBytes(text);
      } else {
        rowBytes.writeLong(rows.getLong(fieldIndex, rowIndex));
      }
    }
    ByteSlice encoded = rowBytes.asSlice();
    digest.update(encoded.array(), encoded.offset(), encoded.length());
  }

  /** Returns the hash of the rows so far. */
  public ByteBuffer computeHash() {
    try {
      return ByteBuffer.wrap(((MessageDigest) digest.clone()).digest());
    } catch (CloneNotSupportedException unsupported) {
      throw new IllegalStateException(unsupported);
    }
  }

  /** Returns the hash of the rows so far, and starts again without rows. */
  public ByteBuffer finishHash() {
    return ByteBuffer.wrap(digest.digest());
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}

package io.tallystream.api.data;

import java.nio.charset.StandardCharsets;

/** Encodes text strictly; {@link String#getBytes} would map different strings to the same bytes. */
public final class Utf8 {
  private Utf8() {}

  /** Returns the index of the first surrogate that is not part of a pair, or -1. */
  public static int findUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (Character.isBmpCodePoint(text.codePointAt(index))) {
          return index;
        }
        index++;
      }
    }
    return -1;
  }

  /** Throws {@link MalformedDataException} if {@code text} has an unpaired surrogate. */
  public static ByteSlice encodeText(String text) {
    int index = findUnpairedSurrogate(text);
    if (index >= 0) {
      throw new MalformedDataException(
          "the text has an unpaired surrogate, U+%04X, at index=%d, which UTF-8 cannot encode"
              .formatted((int) text.charAt(index), index));
    }
    return ByteSlice.wrap(text.getBytes(StandardCharsets.UTF_8));
  }
}

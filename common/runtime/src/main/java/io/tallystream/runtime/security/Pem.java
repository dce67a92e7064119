package io.tallystream.runtime.security;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and writes the labelled Base64 blocks of RFC 7468. */
final class Pem {
  private Pem() {}

  static String formatBlock(String label, byte[] content) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
  }

  /** Returns the contents of the blocks labelled {@code label}, in order. */
  static List<byte[]> parseBlocks(String text, String label) {
    Matcher matcher =
        Pattern.compile("-----BEGIN %s-----([^-]*)-----END %1$s-----".formatted(label))
            .matcher(text);
    List<byte[]> blocks = new ArrayList<>();
    while (matcher.find()) {
      blocks.add(Base64.getMimeDecoder().decode(matcher.group(1)));
    }
    return blocks;
  }
}

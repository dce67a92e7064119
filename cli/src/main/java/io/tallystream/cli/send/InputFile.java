package io.tallystream.cli.send;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.formats.TextFormat;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** A file or pipe, read once. Its first bytes tell whether it is gzip, and then its format. */
public final class InputFile implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int PEEK_BYTES = 4096;
  private static final String GZIP_MAGIC = "\u001f\u008b";
  private static final String ZIP_MAGIC = "PK\u0003\u0004";

  /**
   * An object or an array of objects, after a byte-order mark, white space and comments of any
   * encoding.
   */
  private static final Pattern JSON_START =
      Pattern.compile(
          "[\\x00\\s\\xef\\xbb\\xbf\\xfe\\xff]*+((#|/\\x00*+/)[^\\n]*+[\\x00\\s]*+|/\\*(?s:.*?)\\*/\\s*+)*+(\\[[\\x00\\s]*+)?\\{");

  private final @Nullable Path regularFile;
  private final long sizeBytes;
  private final InputStream content;
  private long readBytes;

  /** The last byte of the text that is neither padding nor the zero byte of a UTF-16 code unit. */
  private byte lastSignificantByte = '\n';

  /** Opens {@code file}, where {@code -} is standard input. */
  public InputFile(Path file) throws IOException {
    boolean standardInput = file.toString().equals("-");
    if (!standardInput && !Files.exists(file)) {
      throw new NoSuchFileException(file.toString());
    }
    if (!standardInput && Files.isDirectory(file)) {
      throw new ConfigurationException("%s is a directory, not a file".formatted(file));
    }
    regularFile = !standardInput && Files.isRegularFile(file) ? file : null;
    sizeBytes = regularFile == null ? 0 : Files.size(file);
    InputStream raw =
        new BufferedInputStream(
            new CountingStream(standardInput ? System.in : new FileInputStream(file.toFile())),
            BUFFER_BYTES);
    boolean isGzip = peekText(raw).startsWith(GZIP_MAGIC);
    content =
        new BufferedInputStream(
            new LastByteTracker(isGzip ? new GzipContent(raw) : raw), BUFFER_BYTES);
  }

  /** Returns whether {@code file} can be read only once. */
  static boolean isPipe(Path file) {
    return file.toString().equals("-")
        || (Files.exists(file) && !Files.isRegularFile(file) && !Files.isDirectory(file));
  }

  public TextFormat detectFormat() throws IOException {
    String start = peekText(content);
    if (start.startsWith(ZIP_MAGIC)) {
      throw new MalformedDataException(
          "line 1: this is a ZIP archive or a spreadsheet; extract it or save it as CSV");
    }
    return JSON_START.matcher(start).lookingAt() ? TextFormat.JSON_LINES : TextFormat.CSV;
  }

  public InputStream getContent() {
    return content;
  }

  /** Returns whether the text ends without a line break, once all content is read. */
  boolean hasUnterminatedLine() {
    return lastSignificantByte != '\n' && lastSignificantByte != '\r';
  }

  /** Returns the stored size, or 0 for a pipe. */
  long getSizeBytes() {
    return sizeBytes;
  }

  long getReadBytes() {
    return readBytes;
  }

  @Override
  public void close() throws IOException {
    content.close();
  }

  private static String peekText(InputStream input) throws IOException {
    input.mark(PEEK_BYTES);
    byte[] start = input.readNBytes(PEEK_BYTES);
    input.reset();
    return new String(start, StandardCharsets.ISO_8859_1);
  }

  private final class CountingStream extends FilterInputStream {
    CountingStream(InputStream source) {
      super(source);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int count = super.read(target, offset, length);
      readBytes += Math.max(0, count);
      if (count < 0 && regularFile != null && readBytes != sizeBytes) {
        throw new MalformedDataException(
            "the file went from %d to %d bytes while it was read; use it once it is complete"
                .formatted(sizeBytes, readBytes));
      }
      return count;
    }
  }

  private final class LastByteTracker extends FilterInputStream {
    LastByteTracker(InputStream text) {
      super(text);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int count = super.read(target, offset, length);
      for (int index = offset + count - 1; index >= offset; index--) {
        if (target[index] != 0 && target[index] != ' ' && target[index] != '\t') {
          lastSignificantByte = target[index];
          break;
        }
      }
      return count;
    }
  }

  /** All members of a gzip file. The JDK's decoder would silently stop at any other data. */
  private static final class GzipContent extends FilterInputStream {
    GzipContent(InputStream compressed) {
      super(null);
      try {
        in =
            GzipCompressorInputStream.builder()
                .setInputStream(compressed)
                .setDecompressConcatenated(true)
                .get();
      } catch (IOException invalid) {
        throw createError(invalid);
      }
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      try {
        return super.read(target, offset, length);
      } catch (IOException invalid) {
        throw createError(invalid);
      }
    }

    private static MalformedDataException createError(IOException cause) {
      return new MalformedDataException(
          "the gzip data is damaged, incomplete or followed by other data: " + cause, cause);
    }
  }
}

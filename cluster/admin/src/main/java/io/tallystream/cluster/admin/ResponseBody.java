package io.tallystream.cluster.admin;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Objects;

/**
 * The body of an HTTP response, which fails if it ends before its Content-Length. The stream of
 * {@link HttpURLConnection} reports an early end only of a chunked body.
 */
public final class ResponseBody extends InputStream {
  private final InputStream input;

  /** Negative for a chunked body. */
  private final long expectedByteCount;

  private long readByteCount;

  private ResponseBody(InputStream input, long expectedByteCount) {
    this.input = input;
    this.expectedByteCount = expectedByteCount;
  }

  /** Opens the body of a response, and throws for a status of 400 or more. */
  public static InputStream openBody(HttpURLConnection response) throws IOException {
    return checkLength(response, response.getInputStream());
  }

  /** Opens the body of a response with any status. */
  public static InputStream openBodyOrError(HttpURLConnection response) throws IOException {
    return response.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST
        ? openBody(response)
        : checkLength(
            response, Objects.requireNonNullElse(response.getErrorStream(), nullInputStream()));
  }

  /** A response that ends inside its headers has neither a length nor chunks. */
  private static InputStream checkLength(HttpURLConnection response, InputStream input)
      throws IOException {
    if (response.getContentLengthLong() < 0
        && !"chunked".equalsIgnoreCase(response.getHeaderField("Transfer-Encoding"))) {
      input.close();
      throw new EOFException("the response has neither a Content-Length nor chunks");
    }
    return new ResponseBody(input, response.getContentLengthLong());
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public int read(byte[] target, int offset, int maxCount) throws IOException {
    int count = input.read(target, offset, maxCount);
    if (count < 0 && readByteCount < expectedByteCount) {
      throw new EOFException(
          "the response ended after %d bytes, but has Content-Length=%d"
              .formatted(readByteCount, expectedByteCount));
    }
    readByteCount += Math.max(count, 0);
    return count;
  }

  @Override
  public int available() throws IOException {
    return input.available();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}

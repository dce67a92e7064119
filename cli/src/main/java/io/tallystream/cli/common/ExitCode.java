package io.tallystream.cli.common;

/** The exit codes of every command. */
public final class ExitCode {
  public static final int SUCCESS = 0;

  /** The operation or its check failed. */
  public static final int FAILURE = 1;

  /** An option or the configuration is invalid. */
  public static final int USAGE = 2;

  /** The input data was refused, and none of it was sent. */
  public static final int INVALID_INPUT = 3;

  private ExitCode() {}
}

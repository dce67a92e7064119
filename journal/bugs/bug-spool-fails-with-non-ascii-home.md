# A spool did not open with a non-ASCII home directory

An independent, model-run trial of recent fixes found it. In the POSIX locale, `TallyClient.connect` threw `InvalidPathException` for any spool.

The cursor's second marker caused it: `CursorMarker` parsed the state directory's path unguarded. It now skips a path that the JVM cannot encode, and logs a warning, as it does for a read-only one.

`regressions/spool_fails_with_non_ascii_home.py` shows it, and got the exception without the fix.
Cost: such a client has only the marker beside its spool, unless `XDG_STATE_HOME` is an ASCII path.

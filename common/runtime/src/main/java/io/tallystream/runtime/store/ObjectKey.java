package io.tallystream.runtime.store;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An object's path: names that are valid both in a file system and in S3, separated by slashes. */
public record ObjectKey(String path) {
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._=-]{0,199}");

  public ObjectKey {
    if (!Arrays.stream(path.split("/", -1)).allMatch(NAME.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "path=%s must consist of names that match %s, separated by slashes"
              .formatted(path, NAME));
    }
  }

  public ObjectKey resolveChild(String name) {
    return new ObjectKey(path + "/" + name);
  }

  /** Resolves the names of a listing in ascending order, omitting those that no key can have. */
  public List<ObjectKey> resolveChildren(Stream<String> names) {
    return names.filter(NAME.asMatchPredicate()).sorted().map(this::resolveChild).toList();
  }
}

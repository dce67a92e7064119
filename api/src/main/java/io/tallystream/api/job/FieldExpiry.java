package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Resets {@code fields} of a key that has received no row for {@code timeToLive}.
 *
 * @param eventTimeField the row's field that measures this time; plan time does if it is empty
 */
public record FieldExpiry(
    Duration timeToLive, Optional<Field> eventTimeField, List<Field> fields) {}

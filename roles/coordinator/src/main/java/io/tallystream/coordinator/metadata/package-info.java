/**
 * The replicated state: the result of applying the metadata log. Each subpackage has the state of
 * one feature, without a clock or I/O. This package has the code that combines features.
 */
@NullMarked
package io.tallystream.coordinator.metadata;

import org.jspecify.annotations.NullMarked;

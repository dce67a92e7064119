/** The logged versions of a job's input and output fields. */
@NullMarked
package io.tallystream.protocol.schema;

import org.jspecify.annotations.NullMarked;

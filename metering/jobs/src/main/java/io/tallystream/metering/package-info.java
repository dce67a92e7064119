/** The built-in metering jobs, written on the public job API. */
@NullMarked
package io.tallystream.metering;

import org.jspecify.annotations.NullMarked;

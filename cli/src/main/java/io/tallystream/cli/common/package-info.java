/** The options and exit codes that commands share. */
@NullMarked
package io.tallystream.cli.common;

import org.jspecify.annotations.NullMarked;

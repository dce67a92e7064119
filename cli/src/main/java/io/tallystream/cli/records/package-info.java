/** Access to the billed records in a cluster's archive, and their reversal. */
@NullMarked
package io.tallystream.cli.records;

import org.jspecify.annotations.NullMarked;

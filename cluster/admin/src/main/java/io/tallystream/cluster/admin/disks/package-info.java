/** Scrubs the workers' disks, and dismisses possible losses. */
@NullMarked
package io.tallystream.cluster.admin.disks;

import org.jspecify.annotations.NullMarked;

/** The source registry's client. */
@NullMarked
package io.tallystream.cluster.admin.sources;

import org.jspecify.annotations.NullMarked;

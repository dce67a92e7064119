/** HTTP requests to the nodes of a running cluster. */
@NullMarked
package io.tallystream.cluster.admin;

import org.jspecify.annotations.NullMarked;

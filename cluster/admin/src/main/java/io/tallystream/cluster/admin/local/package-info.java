/** Creates, starts, inspects and stops a cluster whose nodes are processes of this machine. */
@NullMarked
package io.tallystream.cluster.admin.local;

import org.jspecify.annotations.NullMarked;

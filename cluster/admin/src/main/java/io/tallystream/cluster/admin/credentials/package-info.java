/** Creates a secure cluster's credentials, and publishes revocations. */
@NullMarked
package io.tallystream.cluster.admin.credentials;

import org.jspecify.annotations.NullMarked;

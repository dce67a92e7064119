/**
 * The site library: {@code TallyClient} for applications, on the {@code SiteClient} state machine.
 */
@NullMarked
package io.tallystream.client;

import org.jspecify.annotations.NullMarked;

/** The HTTP server of a node: routes, requests and complete or streamed responses. */
@NullMarked
package io.tallystream.http;

import org.jspecify.annotations.NullMarked;

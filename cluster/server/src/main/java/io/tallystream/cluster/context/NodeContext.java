package io.tallystream.cluster.context;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.NodeEnvironment;

/** What the assembly of every role receives. */
public record NodeContext(
    ClusterConfig config,
    NodeSpec node,
    NodeEnvironment environment,
    Messenger messenger,
    HttpRoutes routes,
    ShutdownHook shutdownHook) {}

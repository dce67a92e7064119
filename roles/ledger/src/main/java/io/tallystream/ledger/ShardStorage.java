package io.tallystream.ledger;

import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.audit.AuditTrail;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.ledger.contract.ContractEnforcer;
import io.tallystream.ledger.contract.ContractMetrics;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.store.Resources;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.config.ClusterSpec;
import java.io.IOException;

/** The blocking parts of a shard, which are opened and closed together. */
record ShardStorage(
    Sink sink,
    AuditStore auditStore,
    AuditTrail auditTrail,
    ContractEnforcer enforcer,
    DurableShardState initialView,
    Resources resources) {
  /** Recovers the storage. The context's random bootstrap also serves as the start nonce. */
  static ShardStorage openStorage(
      NodeContext node, SinkSpec spec, StoreContext context, Sink.Factory sinkFactory)
      throws IOException {
    ClusterSpec cluster = node.cluster();
    return Resources.openWith(
        resources -> {
          Sink sink = resources.addResource(sinkFactory.openSink(spec));
          AuditStore store =
              resources.addResource(
                  AuditStore.openStore(
                      context,
                      spec.shardIndex(),
                      cluster.getSettingPerShard(LedgerSettings.AUDIT_BYTES)));
          int storeCount = node.getMaxStoredShardCount();
          store.limitIndexToHeap(node.environment().getMaxHeapBytes(), storeCount);
          store.setFeatureLevel(node.environment().getFeatureLevel()::getActiveLevel);
          AuditTrail trail =
              new AuditTrail(
                  spec,
                  sink,
                  store,
                  new AuditTrail.Options(
                      node.node().name(),
                      cluster.getSetting(LedgerSettings.AUDIT_CHECKPOINT_BATCHES),
                      (int) cluster.getSetting(LedgerSettings.PAGE_BYTES),
                      cluster.getSettingPerShard(LedgerSettings.REJECT_BYTES),
                      storeCount));
          // A Fence that carries no nonce has 0.
          long startNonce = context.randomSeed() | 1;
          ContractEnforcer enforcer =
              new ContractEnforcer(
                  spec,
                  sink,
                  store,
                  context.disk(),
                  ContractMetrics.registerMetrics(context.metrics()),
                  startNonce);
          return new ShardStorage(sink, store, trail, enforcer, enforcer.getView(), resources);
        });
  }
}

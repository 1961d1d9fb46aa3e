package io.orderbus.broker.role;

import io.orderbus.archive.bundle.BundleSource;
import io.orderbus.archive.bundle.BundleUnpacker;
import io.orderbus.archive.bundle.BundleWriter;
import io.orderbus.archive.identity.BucketGate;
import io.orderbus.archive.stream.Archive;
import io.orderbus.broker.history.UnreadableHistory;
import io.orderbus.broker.log.TailCache;
import io.orderbus.broker.primary.StandbyMonitor;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.node.ControllerClient;
import io.orderbus.node.LoopMonitor;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.NodeProblems;
import io.orderbus.node.TickClock;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.transport.EventLoop;

/** The services that all streams of a broker share. */
public record BrokerContext(
    NodeConfig config,
    BrokerTuning tuning,
    NodeInfo self,
    EventLoop eventLoop,
    ClusterMetadata metadata,
    ControllerClient controllers,
    TargetPool targets,
    BucketGate bucket,
    Archive archive,
    UnreadableHistory unreadableHistory,
    TailCache cache,
    QueueBudget queueBudget,
    BackgroundScheduler scheduler,
    OffloadPacer offloadPacer,
    BundleSource bundles,
    BundleWriter bundleWriter,
    BundleUnpacker bundleUnpacker,
    TickClock clock,
    LoopMonitor loopMonitor,
    BrokerCounters counters,
    NodeProblems problems,
    StandbyMonitor standby) {}

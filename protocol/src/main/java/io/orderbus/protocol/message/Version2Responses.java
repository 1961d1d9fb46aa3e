package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.ClusterInspected;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.StreamAttribute;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Set;

/** Converts responses for a client of wire version 2, which cannot decode later variants. */
public final class Version2Responses {
  private static final Set<Integer> ATTRIBUTE_TYPE_IDS =
      Set.of(1, 2, 3, 4, 10, 11, 12, 20, 30, 60, 70, 80);
  private static final Kind LAST_KIND = Kind.MIXED_RELEASES;

  private Version2Responses() {}

  /**
   * Returns {@code message} without later stream attributes. A problem of a later kind keeps its
   * text and verdict, and gets a kind of version 2.
   */
  public static Message convertMessage(Message message) {
    if (message instanceof Response response) {
      if (response.result() instanceof ClusterDescribed described) {
        return new Response(
            response.requestId(),
            new ClusterDescribed(
                described.leaderControllerId(), convertUpdate(described.update())));
      }
      if (response.result() instanceof ClusterInspected inspected) {
        return new Response(
            response.requestId(), new ClusterInspected(convertReport(inspected.report())));
      }
    }
    return message;
  }

  private static ClusterReport convertReport(ClusterReport report) {
    return new ClusterReport(
        report.controllers(),
        convertUpdate(report.metadata()),
        report.conditions().stream().map(Version2Responses::convertCondition).toList());
  }

  private static MetadataUpdate convertUpdate(MetadataUpdate update) {
    return new MetadataUpdate(
        update.baseVersion(),
        update.version(),
        update.nodes().stream().map(Version2Responses::convertNode).toList(),
        update.streams().stream().map(Version2Responses::convertStream).toList());
  }

  private static NodeMetadata convertNode(NodeMetadata node) {
    return node.mode().isLost()
        ? new NodeMetadata(
            node.info(), node.status(), NodeMode.LOST, node.modeVersion(), node.version())
        : node;
  }

  private static StreamMetadata convertStream(StreamMetadata stream) {
    StreamMetadata converted = stream;
    for (StreamAttribute attribute : stream.attributes()) {
      if (!ATTRIBUTE_TYPE_IDS.contains(attribute.getClass().getAnnotation(TypeId.class).value())) {
        converted = converted.withoutAttribute(attribute.getClass(), stream.version());
      }
    }
    return converted;
  }

  private static NodeCondition convertCondition(NodeCondition condition) {
    return new NodeCondition(
        condition.nodeId(),
        condition.release(),
        condition.wireVersions(),
        condition.full(),
        condition.objectStoreError(),
        condition.unreachableTargetIds(),
        condition.servedStreamIds(),
        condition.unavailableStreamIds(),
        condition.damagedReplicas(),
        condition.problems().stream().map(Version2Responses::convertProblem).toList(),
        condition.accessDigests());
  }

  private static ReportedProblem convertProblem(ReportedProblem problem) {
    if (problem.kind().compareTo(LAST_KIND) <= 0) {
      return problem;
    }
    Kind kind =
        switch (problem.kind().getVerdict()) {
          case UNAVAILABLE -> Kind.STREAM_UNAVAILABLE;
          case DEGRADED -> Kind.NODE_NOT_REPORTING;
          case HEALTHY -> Kind.MIXED_RELEASES;
        };
    return new ReportedProblem(kind, problem.streamIds(), problem.description(), problem.action());
  }
}

package io.orderbus.controller.consensus;

import static io.orderbus.controller.consensus.RaftModels.FACTORY;
import static io.orderbus.controller.consensus.RaftModels.GROUP_ID;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.orderbus.controller.consensus.ConsensusMessage.AppendAccepted;
import io.orderbus.controller.consensus.ConsensusMessage.AppendEntries;
import io.orderbus.controller.consensus.ConsensusMessage.AppendRejected;
import io.orderbus.controller.consensus.ConsensusMessage.InstallSnapshot;
import io.orderbus.controller.consensus.ConsensusMessage.LogStatus;
import io.orderbus.controller.consensus.ConsensusMessage.PreVoteResult;
import io.orderbus.controller.consensus.ConsensusMessage.RequestPreVote;
import io.orderbus.controller.consensus.ConsensusMessage.RequestSnapshot;
import io.orderbus.controller.consensus.ConsensusMessage.RequestVote;
import io.orderbus.controller.consensus.ConsensusMessage.Sequences;
import io.orderbus.controller.consensus.ConsensusMessage.TriggerElection;
import io.orderbus.controller.consensus.ConsensusMessage.VoteResult;
import io.orderbus.controller.consensus.LogRecord.Snapshot;
import io.orderbus.protocol.MalformedDataException;
import java.util.List;

/** Converts between MicroRaft's messages and their wire form. */
final class RaftMessages {
  private RaftMessages() {}

  /** Converts an outgoing message. {@code lastIndex} is the end of the local log. */
  static ConsensusMessage toWireMessage(RaftMessage message, long lastIndex) {
    int term = message.getTerm();
    return switch (message) {
      case AppendEntriesRequest request ->
          new AppendEntries(
              term,
              new LogId(request.getPreviousLogTerm(), request.getPreviousLogIndex()),
              request.getCommitIndex(),
              request.getLogEntries().stream().map(RaftModels::toRecord).toList(),
              new Sequences(
                  request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()));
      case AppendEntriesSuccessResponse response ->
          new AppendAccepted(
              term,
              response.getLastLogIndex(),
              new Sequences(
                  response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()));
      case AppendEntriesFailureResponse response ->
          new AppendRejected(
              term,
              response.getExpectedNextIndex(),
              lastIndex,
              new Sequences(
                  response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()));
      case InstallSnapshotRequest request -> {
        SnapshotChunk chunk = request.getSnapshotChunk();
        yield new InstallSnapshot(
            term,
            request.isSenderLeader(),
            new LogId(request.getSnapshotTerm(), request.getSnapshotIndex()),
            chunk == null ? List.of() : List.of(RaftModels.toRecord(chunk).state()),
            new Sequences(
                request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()));
      }
      case InstallSnapshotResponse response ->
          new RequestSnapshot(
              term,
              response.getSnapshotIndex(),
              new Sequences(
                  response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()));
      case PreVoteRequest request ->
          new RequestPreVote(term, new LogId(request.getLastLogTerm(), request.getLastLogIndex()));
      case PreVoteResponse response -> new PreVoteResult(term, response.isGranted());
      case VoteRequest request ->
          new RequestVote(
              term,
              new LogId(request.getLastLogTerm(), request.getLastLogIndex()),
              request.isSticky());
      case VoteResponse response -> new VoteResult(term, response.isGranted());
      case TriggerLeaderElectionRequest request ->
          new TriggerElection(term, new LogId(request.getLastLogTerm(), request.getLastLogIndex()));
      default -> throw new IllegalArgumentException("unknown Raft message: " + message);
    };
  }

  static RaftMessage toRaftMessage(
      ConsensusMessage message, RaftEndpoint sender, RaftModels models) {
    return switch (message) {
      case AppendEntries request -> toAppendRequest(request, sender);
      case AppendAccepted response -> toSuccessResponse(response, sender);
      case AppendRejected response -> toFailureResponse(response, sender);
      case InstallSnapshot request -> toSnapshotRequest(request, sender, models);
      case RequestSnapshot response -> toSnapshotResponse(response, sender);
      case RequestPreVote(int term, LogId lastId) ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(lastId.term())
              .setLastLogIndex(lastId.index())
              .build();
      case PreVoteResult(int term, boolean granted) ->
          FACTORY
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(granted)
              .build();
      case RequestVote(int term, LogId lastId, boolean sticky) ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(lastId.term())
              .setLastLogIndex(lastId.index())
              .setSticky(sticky)
              .build();
      case VoteResult(int term, boolean granted) ->
          FACTORY
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(granted)
              .build();
      case TriggerElection(int term, LogId lastId) ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(lastId.term())
              .setLastLogIndex(lastId.index())
              .build();
      case LogStatus status -> throw MalformedDataException.createUnexpected(status);
    };
  }

  private static RaftMessage toAppendRequest(AppendEntries request, RaftEndpoint sender) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(request.term())
        .setPreviousLogTerm(request.previousId().term())
        .setPreviousLogIndex(request.previousId().index())
        .setCommitIndex(request.commitIndex())
        .setLogEntries(request.entries().stream().map(RaftModels::toLogEntry).toList())
        .setQuerySequenceNumber(request.sequences().query())
        .setFlowControlSequenceNumber(request.sequences().flowControl())
        .build();
  }

  private static RaftMessage toSuccessResponse(AppendAccepted response, RaftEndpoint sender) {
    return FACTORY
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(response.term())
        .setLastLogIndex(response.matchIndex())
        .setQuerySequenceNumber(response.sequences().query())
        .setFlowControlSequenceNumber(response.sequences().flowControl())
        .build();
  }

  private static RaftMessage toFailureResponse(AppendRejected response, RaftEndpoint sender) {
    return FACTORY
        .createAppendEntriesFailureResponseBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(response.term())
        .setExpectedNextIndex(response.nextIndex())
        .setQuerySequenceNumber(response.sequences().query())
        .setFlowControlSequenceNumber(response.sequences().flowControl())
        .build();
  }

  private static RaftMessage toSnapshotRequest(
      InstallSnapshot request, RaftEndpoint sender, RaftModels models) {
    SnapshotChunk chunk =
        request.chunks().isEmpty()
            ? null
            : models.toChunk(new Snapshot(request.lastId(), request.chunks().getFirst()));
    return FACTORY
        .createInstallSnapshotRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(request.term())
        .setSenderLeader(request.fromLeader())
        .setSnapshotTerm(request.lastId().term())
        .setSnapshotIndex(request.lastId().index())
        .setTotalSnapshotChunkCount(1)
        .setSnapshotChunk(chunk)
        .setSnapshottedMembers(List.of(sender))
        .setGroupMembersView(models.getMembers())
        .setQuerySequenceNumber(request.sequences().query())
        .setFlowControlSequenceNumber(request.sequences().flowControl())
        .build();
  }

  private static RaftMessage toSnapshotResponse(RequestSnapshot response, RaftEndpoint sender) {
    return FACTORY
        .createInstallSnapshotResponseBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(response.term())
        .setSnapshotIndex(response.snapshotIndex())
        .setRequestedSnapshotChunkIndex(0)
        .setQuerySequenceNumber(response.sequences().query())
        .setFlowControlSequenceNumber(response.sequences().flowControl())
        .build();
  }
}

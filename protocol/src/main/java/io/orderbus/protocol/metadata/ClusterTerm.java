package io.orderbus.protocol.metadata;

import io.orderbus.protocol.Address;
import java.util.List;
import java.util.Optional;

/**
 * A cluster's role toward its peer, which is its standby or its primary. At most one of the two
 * takes appends in each term, and a cluster yields to a primary of a later one. See
 * spec/standby.pml.
 *
 * @param version the metadata version of its last change
 * @param number grows with each switchover, cancelled switchover and promotion. A promotion raises
 *     it to the time in milliseconds, which orders two that know nothing of each other.
 * @param lineage the incarnation of the first primary. Only clusters of one lineage are peers.
 * @param historyId equal in two clusters if each generation of a stream has the same records in
 *     both. A promotion changes it, and so does a loss that a standby accepts.
 * @param peerAddresses the peer's brokers, as it has reported them
 * @param lastStreamId no id up to it is assigned to a new stream
 */
public record ClusterTerm(
    long version,
    long number,
    ClusterRole role,
    long lineage,
    long historyId,
    long peerIncarnation,
    List<Address> peerAddresses,
    int lastStreamId) {

  /** The term of a cluster that has never changed its role. */
  public static final ClusterTerm NONE =
      new ClusterTerm(
          0,
          0,
          ClusterRole.PRIMARY,
          Incarnation.UNKNOWN,
          Incarnation.UNKNOWN,
          Incarnation.UNKNOWN,
          List.of(),
          0);

  /** The roles. In all but the first two, every stream is a mirror. */
  public enum ClusterRole {
    PRIMARY,
    /** A primary by a promotion. Each of its remaining mirrors ends its generation. */
    PROMOTED,
    /** Takes no appends, and offers this term to its peer. */
    HANDING_OVER,
    STANDBY,
    /** Has met a primary of a later term. It may have records that no other cluster has. */
    FENCED
  }

  /** The number and the role that follow from the peer's term. */
  public record Transition(long number, ClusterRole role) {}

  public boolean isPrimary() {
    return role == ClusterRole.PRIMARY || role == ClusterRole.PROMOTED;
  }

  /** Returns this term of the cluster {@code incarnation}, with the ids that NONE lacks. */
  public ClusterTerm resolveIds(long incarnation) {
    return version > 0
        ? this
        : new ClusterTerm(0, 0, role, incarnation, incarnation, peerIncarnation, List.of(), 0);
  }

  /** Returns whether this term offers the next one to a standby that is in {@code standbyTerm}. */
  public boolean isOfferTo(long standbyIncarnation, ClusterTerm standbyTerm) {
    return role == ClusterRole.HANDING_OVER
        && peerIncarnation == standbyIncarnation
        && standbyTerm.role == ClusterRole.STANDBY
        && number == standbyTerm.number + 1;
  }

  /**
   * Returns how the cluster {@code incarnation} leaves this term, once it learns that the cluster
   * {@code otherIncarnation} has committed {@code otherTerm}, however long ago.
   */
  public Optional<Transition> findTransition(
      long incarnation, long otherIncarnation, ClusterTerm otherTerm) {
    ClusterTerm other = otherTerm.resolveIds(otherIncarnation);
    if (other.lineage != resolveIds(incarnation).lineage || otherIncarnation == incarnation) {
      return Optional.empty();
    }
    boolean isPeer = otherIncarnation == peerIncarnation;
    ClusterRole next =
        switch (role) {
          case PRIMARY, PROMOTED -> {
            if (other.isPrimary()) {
              yield other.number > number
                      || (other.number == number && otherIncarnation > incarnation)
                  ? ClusterRole.FENCED
                  : null;
            }
            // Only older metadata is behind the term in which the peer has yielded to it.
            yield other.role != ClusterRole.HANDING_OVER
                    && other.peerIncarnation == incarnation
                    && other.number > number
                ? role
                : null;
          }
          case HANDING_OVER -> {
            if (other.isPrimary() && other.number >= number) {
              yield isPeer && other.role == ClusterRole.PRIMARY && other.number == number
                  ? ClusterRole.STANDBY
                  : ClusterRole.FENCED;
            }
            boolean isCancelled =
                isPeer
                    && other.role == ClusterRole.STANDBY
                    && other.peerIncarnation == incarnation
                    && other.number == number + 1;
            yield isCancelled ? ClusterRole.PRIMARY : null;
          }
          case STANDBY, FENCED ->
              isPeer && other.role != ClusterRole.HANDING_OVER && other.number > number
                  ? role
                  : null;
        };
    return Optional.ofNullable(next).map(nextRole -> new Transition(other.number, nextRole));
  }

  public ClusterTerm withRole(long newNumber, ClusterRole newRole, long newVersion) {
    return new ClusterTerm(
        newVersion,
        newNumber,
        newRole,
        lineage,
        historyId,
        peerIncarnation,
        peerAddresses,
        lastStreamId);
  }

  public ClusterTerm withHistoryId(long newHistoryId) {
    return new ClusterTerm(
        version, number, role, lineage, newHistoryId, peerIncarnation, peerAddresses, lastStreamId);
  }

  public ClusterTerm withPeer(long newIncarnation, List<Address> newAddresses) {
    return new ClusterTerm(
        version, number, role, lineage, historyId, newIncarnation, newAddresses, lastStreamId);
  }

  public ClusterTerm withLastStreamId(int newLastStreamId) {
    return new ClusterTerm(
        version, number, role, lineage, historyId, peerIncarnation, peerAddresses, newLastStreamId);
  }
}

package io.orderbus.node.access;

import io.orderbus.protocol.metadata.Role;

/** What the sender of a message must be, or have. {@link Permissions} assigns one to each. */
public sealed interface Permission {
  /** Returns whether a process of {@code role} may send it. A client also needs the right. */
  boolean allowsRole(Role role);

  /** A permission that depends only on the sender's role. */
  enum Sender implements Permission {
    BROKER,
    TARGET,
    CONTROLLER,
    BROKER_OR_TARGET,
    ANY_NODE,
    ANY_PEER,
    /** The message affects only a session or subscription that was authorized when it started. */
    SESSION;

    @Override
    public boolean allowsRole(Role role) {
      return switch (this) {
        case BROKER -> role == Role.BROKER;
        case TARGET -> role == Role.STORAGE;
        case CONTROLLER -> role == Role.CONTROLLER;
        case BROKER_OR_TARGET -> role == Role.BROKER || role == Role.STORAGE;
        case ANY_NODE -> role != Role.CLIENT;
        case ANY_PEER -> true;
        case SESSION -> role == Role.CLIENT || role == Role.BROKER;
      };
    }
  }

  /** What a client may do. Each is described in docs/security.md. */
  enum Action {
    APPEND,
    READ,
    ADMINISTER,
    /** Implied by {@link #READ} or {@link #MONITOR}. */
    LIST_READERS,
    /** Implied by any other right on the stream, and by {@link #MONITOR}. */
    LOOK_UP,
    /** Implied by {@link #ADMINISTER} on any stream. */
    MONITOR,
    /** {@link #ADMINISTER} on every stream. */
    ADMINISTER_CLUSTER
  }

  /**
   * A right of a client. The broker that the client is connected to checks it, so a node that
   * receives the request from a broker or controller does not.
   *
   * @param streamName empty for an action on the cluster
   * @param producerName empty unless {@code action} is {@link Action#APPEND}
   */
  record Right(Action action, String streamName, String producerName) implements Permission {
    public static final Right MONITOR = new Right(Action.MONITOR, "");
    public static final Right ADMINISTER_CLUSTER = new Right(Action.ADMINISTER_CLUSTER, "");

    public Right(Action action, String streamName) {
      this(action, streamName, "");
    }

    @Override
    public boolean allowsRole(Role role) {
      return switch (role) {
        case CLIENT, BROKER -> true;
        case CONTROLLER -> action != Action.APPEND && action != Action.READ;
        case STORAGE -> action == Action.MONITOR;
      };
    }

    /** Returns the text that follows "has no right to" in an error message. */
    public String formatAction() {
      return switch (action) {
        case APPEND -> "append to stream %s as producer %s".formatted(streamName, producerName);
        case READ -> "read stream " + streamName;
        case ADMINISTER -> "administer stream " + streamName;
        case LIST_READERS -> "list the readers of stream " + streamName;
        case LOOK_UP -> "use stream " + streamName;
        case MONITOR -> "monitor the cluster";
        case ADMINISTER_CLUSTER -> "administer the cluster";
      };
    }
  }

  /** A {@link Right} on a stream that the message names by its id. */
  record RightById(Action action, int streamId, String producerName) implements Permission {
    public RightById(Action action, int streamId) {
      this(action, streamId, "");
    }

    @Override
    public boolean allowsRole(Role role) {
      return resolveName("").allowsRole(role);
    }

    public Right resolveName(String streamName) {
      return new Right(action, streamName, producerName);
    }
  }
}

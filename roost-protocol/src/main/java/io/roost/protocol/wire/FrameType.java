package io.roost.protocol.wire;

/** The kinds of frames. The ordinal is the encoding. */
public enum FrameType {
  REPLY,
  ERROR,
  /** The first frame of a connection: protocol version and token. */
  HELLO,
  PING,
  /** Abandons the request with the same request id. It has no reply of its own. */
  CANCEL,
  MEMBER_LIST,
  STATUS,
  CONTAINS,
  EXPLAIN,
  COUNT,
  PAGE,
  SPLIT,
  /** Opaque bytes between readers. */
  PEER_MESSAGE,
  /** Pages or a directory from another reader. */
  FILL,
  /** Announces a send. */
  WARM,
  /** Some operands of some ids of a check, between readers. */
  CONTAINS_PART,
  /** Segment names, as many as one expression can hold. */
  LIST,
  /** The segments with the highest load. */
  TOP
}

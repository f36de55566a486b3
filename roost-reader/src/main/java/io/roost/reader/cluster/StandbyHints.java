package io.roost.reader.cluster;

import io.roost.protocol.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Each member's latest hints for the slots that this reader inherits if that member fails. They
 * stay encoded, and the oldest are dropped beyond {@link #MAX_TOTAL_BYTES}. Thread-safe.
 */
final class StandbyHints {
  static final int MAX_TOTAL_BYTES = 1 << 20;

  private final SequencedMap<Member, byte[]> messageBySender = new LinkedHashMap<>();
  private int totalBytes;

  synchronized void putMessage(Member sender, byte[] message) {
    removeMessage(sender);
    messageBySender.put(sender, message);
    totalBytes += message.length;
    while (totalBytes > MAX_TOTAL_BYTES) {
      removeMessage(messageBySender.sequencedKeySet().getFirst());
    }
  }

  synchronized void removeMessage(Member sender) {
    byte[] removed = messageBySender.remove(sender);
    totalBytes -= removed == null ? 0 : removed.length;
  }

  /** Removes and returns the messages of senders that are not among {@code members}. */
  synchronized List<byte[]> takeMessagesOfDeparted(List<Member> members) {
    Set<Member> remaining = new HashSet<>(members);
    List<byte[]> messages = new ArrayList<>();
    new LinkedHashMap<>(messageBySender)
        .forEach((sender, message) -> {
          if (!remaining.contains(sender)) {
            messages.add(message);
            removeMessage(sender);
          }
        });
    return messages;
  }
}

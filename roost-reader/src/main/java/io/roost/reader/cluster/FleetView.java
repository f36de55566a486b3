package io.roost.reader.cluster;

import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.ReaderEndpoint;
import io.roost.protocol.Member;
import io.roost.protocol.Placement;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An immutable view of who owns each slot now, and who will once handovers have finished. */
final class FleetView {
  final LocalAssignment assignment;
  private final Placement current;
  private final Placement next;
  private final int selfIndex;
  private final int nextSelfIndex;

  /** By member index of {@code current}; null for this reader. */
  private final @Nullable ReaderEndpoint[] readers;

  private final IntPredicate isEligible = this::isResponsive;

  /** Creates a view. {@code members} must not be empty. */
  FleetView(Member self, List<Member> members, List<Member> nextMembers, ConnectionPool pool) {
    current = new Placement(members);
    assignment =
        new LocalAssignment(
            Assignment.of(
                current.getMemberListHash(),
                Assignment.createDefault(members, 256 << 20).serving()),
            self);
    next = nextMembers.equals(members) ? current : new Placement(nextMembers);
    selfIndex = current.getMembers().indexOf(self);
    nextSelfIndex = next.getMembers().indexOf(self);
    readers = new ReaderEndpoint[members.size()];
    for (int i = 0; i < readers.length; i++) {
      if (i != selfIndex) {
        readers[i] = pool.getEndpoint(current.getMember(i));
      }
    }
  }

  Placement getPlacement() {
    return current;
  }

  /** Returns the placement without draining readers, and with this reader if it is joining. */
  Placement getNextPlacement() {
    return next;
  }

  int getReaderCount() {
    return readers.length;
  }

  boolean ownsSlotNow(int slot) {
    return current.isOwner(selfIndex, slot);
  }

  boolean ownsSlotNext(int slot) {
    return next.isOwner(nextSelfIndex, slot);
  }

  @Nullable ReaderEndpoint findPeer(int slot) {
    if (readers.length == 1 && selfIndex == 0) {
      return null;
    }
    return getReader(current.chooseMemberIndex(slot, isEligible));
  }

  private @Nullable ReaderEndpoint getReader(int memberIndex) {
    return memberIndex == Placement.NO_MEMBER ? null : readers[memberIndex];
  }

  private boolean isResponsive(int memberIndex) {
    ReaderEndpoint reader = readers[memberIndex];
    return reader == null || reader.isResponsive();
  }
}

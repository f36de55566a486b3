package io.roost.protocol;

import static io.roost.protocol.Partitioning.SLOT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {8, 200, 1000})
  void balancesSlotsWithinFiveStandardDeviations(int memberCount) {
    var placement = new Placement(createMembers(memberCount));
    int[] slotCounts = new int[memberCount];
    IntStream.range(0, SLOT_COUNT).forEach(slot -> slotCounts[placement.getOwnerIndex(slot)]++);
    double mean = (double) SLOT_COUNT / memberCount;
    for (int slotCount : slotCounts) {
      assertThat((double) slotCount).isCloseTo(mean, within(5 * Math.sqrt(mean)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Placement.NO_MEMBER, 0, 17, 199})
  void testsOwnershipConsistentlyWithTheOwnerIndex(int memberIndex) {
    var reference = new Placement(createMembers(200));
    var placement = new Placement(createMembers(200));
    int[] expectedSlots =
        IntStream.range(0, SLOT_COUNT)
            .filter(slot -> reference.getOwnerIndex(slot) == memberIndex)
            .toArray();
    for (Placement tested : List.of(placement, reference)) {
      assertThat(
              IntStream.range(0, SLOT_COUNT)
                  .filter(slot -> tested.isOwner(memberIndex, slot))
                  .toArray())
          .isEqualTo(expectedSlots);
    }
  }

  @Test
  void movesOnlyTheSlotsOfARemovedMemberToTheirNextChoice() {
    var before = new Placement(createMembers(8));
    var after = new Placement(before.getMembers().subList(1, 8));
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      assertThat(after.getMember(after.getOwnerIndex(slot)))
          .isEqualTo(before.getMember(before.chooseMemberIndex(slot, index -> index != 0)));
    }
  }

  @Test
  void hashesAddressesButNotOrder() {
    List<Member> members = createMembers(2);
    Member moved = new Member(members.get(0).id(), HostPort.parse("[::1]:1"));
    assertThat(new Placement(members).getMemberListHash())
        .isEqualTo(new Placement(List.of(members.get(1), members.get(0))).getMemberListHash())
        .isNotEqualTo(new Placement(List.of(moved, members.get(1))).getMemberListHash());
  }

  @Test
  void reportsThatNoMemberQualifies() {
    assertThat(new Placement(List.of()).getOwnerIndex(7)).isEqualTo(Placement.NO_MEMBER);
    assertThat(new Placement(createMembers(3)).chooseMemberIndex(7, index -> false))
        .isEqualTo(Placement.NO_MEMBER);
  }

  private static List<Member> createMembers(int memberCount) {
    return IntStream.range(0, memberCount)
        .mapToObj(i -> new Member("reader-" + i, new HostPort("127.0.0.1", 7400 + i)))
        .toList();
  }
}

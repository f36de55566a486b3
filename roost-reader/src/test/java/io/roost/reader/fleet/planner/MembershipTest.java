package io.roost.reader.fleet.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MembershipTest {
  private final PlannerFixture fleet = new PlannerFixture(12, 300 << 20);

  @Test
  void removesASilentReaderOnlyWhenOthersCannotReachItEither() {
    Member silent = fleet.reportingMembers.removeLast();
    fleet.confirmsSuspects = false;
    fleet.runSeconds(60);
    assertThat(fleet.getServingMembers()).contains(silent);

    fleet.confirmsSuspects = true;
    fleet.runSeconds(1);
    assertThat(fleet.getServingMembers()).hasSize(11).doesNotContain(silent);
  }

  @Test
  void waitsLongerBeforeItRemovesHalfOfTheFleet() {
    fleet.reportingMembers.subList(6, 12).clear();
    fleet.runSeconds(29);
    assertThat(fleet.getServingMembers()).hasSize(12);
    assertThat(fleet.planner.hasMajority(Integer.MAX_VALUE)).isFalse();

    fleet.runSeconds(2);
    assertThat(fleet.getServingMembers()).hasSize(6);
  }

  @Test
  void trafficMovesOnlyWhenTheNewReplicasAreWarm() {
    Member joiner = PlannerFixture.createMember(12);
    Member leaver = fleet.reportingMembers.getFirst();
    fleet.reportingMembers.add(joiner);
    fleet.drainingMembers.add(leaver);
    fleet.isWarm = false;
    fleet.runSeconds(10);
    assertThat(fleet.getServingMembers()).contains(leaver).doesNotContain(joiner);
    assertThat(fleet.getAssignment().target().topology().getMembers())
        .contains(joiner)
        .doesNotContain(leaver);

    fleet.isWarm = true;
    fleet.runSeconds(1);
    assertThat(fleet.getServingMembers()).contains(joiner).doesNotContain(leaver);
  }

  @Test
  void admitsAReaderThatNeverGetsWarmAfterATimeout() {
    fleet.reportingMembers.add(PlannerFixture.createMember(12));
    fleet.isWarm = false;
    fleet.runSeconds(16);

    assertThat(fleet.getServingMembers()).hasSize(13);
  }

  @Test
  void removesAReaderThatAloneHasLostTheStore() {
    fleet.staleMembers.addAll(fleet.reportingMembers.subList(0, 3));
    fleet.runSeconds(10);
    fleet.staleMembers.subList(1, 3).clear();
    fleet.runSeconds(1);
    assertThat(fleet.getServingMembers()).hasSize(12);

    fleet.runSeconds(2);
    assertThat(fleet.getServingMembers())
        .hasSize(11)
        .doesNotContainAnyElementsOf(fleet.staleMembers);
  }

  @Test
  void removesAMinorityThatHasLostTheStoreForTwelveSeconds() {
    fleet.staleMembers.addAll(fleet.reportingMembers.subList(0, 4));
    fleet.runSeconds(11);
    assertThat(fleet.getServingMembers()).hasSize(12);

    fleet.runSeconds(2);
    assertThat(fleet.getServingMembers())
        .containsExactlyInAnyOrderElementsOf(fleet.reportingMembers.subList(4, 12));

    fleet.staleMembers.clear();
    fleet.runSeconds(10);
    assertThat(fleet.getServingMembers()).hasSize(12);
  }

  @Test
  void removesNoReaderWhileTheStoreFailsHalfOfThemOrFurtherOnes() {
    fleet.staleMembers.addAll(fleet.reportingMembers.subList(0, 6));
    fleet.runSeconds(30);
    assertThat(fleet.getServingMembers()).hasSize(12);

    fleet.staleMembers.subList(3, 6).clear();
    for (Member throttled : fleet.reportingMembers.subList(6, 12)) {
      fleet.staleMembers.set(0, throttled);
      fleet.runSeconds(5);
      assertThat(fleet.getServingMembers()).hasSize(12);
    }
  }

  /** After one failed report, a member cannot report until it has read the lease. */
  @Test
  void removesNoReaderInAnOutageWhileTheOthersOnlyAnswerProbes() {
    List<Member> others = List.copyOf(fleet.reportingMembers.subList(1, 12));
    fleet.reportingMembers.removeAll(others);
    fleet.staleMembers.addAll(fleet.reportingMembers);
    for (int second = 0; second < 20; second++) {
      others.forEach(member -> fleet.planner.recordProbeReply(member, false));
      fleet.runSeconds(1);
    }

    assertThat(fleet.getServingMembers()).hasSize(12);
  }

  @Test
  void aRestartedReaderReplacesItsPredecessor() {
    Member crashed = fleet.reportingMembers.removeLast();
    var restarted = new Member(crashed.id(), crashed.address(), 99, crashed.zone());
    fleet.reportingMembers.add(restarted);
    fleet.runSeconds(1);

    assertThat(fleet.getServingMembers()).hasSize(12).contains(restarted);
  }

  @Test
  void keepsAReaderThatAnswersProbesButDoesNotReport() {
    Member silent = fleet.reportingMembers.removeLast();
    for (int second = 0; second < 10; second++) {
      fleet.runSeconds(1);
      assertThat(fleet.planner.listSilentMembers()).containsExactly(silent);
      fleet.planner.recordProbeReply(silent, false);
    }

    assertThat(fleet.getServingMembers()).contains(silent);
  }
}

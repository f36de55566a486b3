package io.roost.storage.publish;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The rules of loads, applied one by one to plain sets. It shares no code with the publisher. */
final class SequentialModel {
  static final int ID_COUNT = 8;
  private static final Set<Integer> ALL_IDS =
      IntStream.range(0, ID_COUNT).boxed().collect(Collectors.toSet());

  enum Kind {
    ADD,
    REMOVE,
    REPLACE,
    /** A replacement whose copies compute different ids. */
    FREEZE,
    ROLLBACK,
    DELETE
  }

  /**
   * A replacement has {@code allow_removals}, and every load has {@code allow_empty}. {@code asOf}
   * is null for a load without an event time.
   */
  record Request(
      String loadId,
      Kind kind,
      Set<Integer> ids,
      int startVersion,
      int targetVersion,
      Instant asOf) {
    boolean isUpdate() {
      return kind == Kind.ADD || kind == Kind.REMOVE;
    }
  }

  /** A version's loads, its ids, and the load ids whose effect it contains. */
  record State(List<Request> loads, Set<Integer> ids, Set<String> appliedLoadIds) {}

  private record Event(Instant time, boolean isAddition) {}

  private static final Comparator<Event> PRECEDENCE =
      Comparator.comparing(Event::time).thenComparing(Event::isAddition);

  /** By id, the event that decides its membership in the last version. */
  private final Map<Integer, Event> winningEvents = new HashMap<>();

  /** By version. */
  private final List<State> states =
      new ArrayList<>(List.of(new State(List.of(), Set.of(), Set.of())));

  int getVersion() {
    return states.size() - 1;
  }

  State getState(int version) {
    return states.get(version);
  }

  boolean isApplied(Request request) {
    return states.getLast().appliedLoadIds.contains(request.loadId);
  }

  boolean wasApplied(Request request) {
    return states.stream().anyMatch(state -> state.loads.contains(request));
  }

  /** Returns whether a load after the start of {@code request} forbids it. */
  boolean hasConflict(Request request) {
    return listLoadsAfter(request.startVersion).stream()
        .anyMatch(later ->
            request.asOf != null
                ? later.kind == Kind.DELETE
                : switch (request.kind) {
                  case ADD, FREEZE -> later.kind == Kind.DELETE;
                  case REMOVE ->
                      !later.isUpdate()
                          || (later.kind == Kind.ADD
                              && later.ids.stream().anyMatch(request.ids::contains));
                  case ROLLBACK -> !later.isUpdate();
                  case REPLACE, DELETE -> true;
                });
  }

  /** Appends a version without loads. */
  void beginVersion() {
    State last = states.getLast();
    states.add(new State(List.of(), last.ids, last.appliedLoadIds));
  }

  /**
   * Applies the dated {@code request} within the last version. {@code input} is that of its winning
   * copy.
   */
  void applyDatedLoad(Request request, Set<Integer> input) {
    Set<Integer> namedIds = request.isUpdate() ? input : ALL_IDS;
    for (int id : namedIds) {
      var event = new Event(request.asOf, request.kind != Kind.REMOVE && input.contains(id));
      winningEvents.merge(id, event, BinaryOperator.maxBy(PRECEDENCE));
    }
    Set<Integer> ids = new HashSet<>(winningEvents.keySet());
    ids.removeIf(id -> !winningEvents.get(id).isAddition);
    Set<String> appliedLoadIds = new HashSet<>(states.getLast().appliedLoadIds);
    appliedLoadIds.add(request.loadId);
    recordLoad(request, ids, appliedLoadIds);
  }

  /**
   * Applies {@code request} within the last version, whose ids count as added at {@code
   * publishedAt}.
   */
  void applyLoad(Request request, Instant publishedAt) {
    State last = states.getLast();
    State parent = request.kind == Kind.ROLLBACK ? states.get(request.targetVersion) : last;
    List<Request> effects = new ArrayList<>();
    if (request.kind == Kind.ROLLBACK) {
      effects.addAll(listLoadsAfter(request.startVersion));
    }
    effects.add(request);
    Set<Integer> ids = new HashSet<>(parent.ids);
    Set<String> appliedLoadIds = new HashSet<>(parent.appliedLoadIds);
    for (Request effect : effects) {
      appliedLoadIds.add(effect.loadId);
      if (effect.kind == Kind.REPLACE || effect.kind == Kind.DELETE) {
        ids.clear();
      }
      if (effect.kind == Kind.ADD || effect.kind == Kind.REPLACE) {
        ids.addAll(effect.ids);
      } else if (effect.kind == Kind.REMOVE) {
        ids.removeAll(effect.ids);
      }
    }
    winningEvents.clear();
    ids.forEach(id -> winningEvents.put(id, new Event(publishedAt, true)));
    recordLoad(request, ids, appliedLoadIds);
  }

  private void recordLoad(Request request, Set<Integer> ids, Set<String> appliedLoadIds) {
    List<Request> loads = new ArrayList<>(states.getLast().loads);
    loads.add(request);
    states.set(getVersion(), new State(loads, ids, appliedLoadIds));
  }

  private List<Request> listLoadsAfter(int version) {
    return states.stream().skip(version + 1L).flatMap(state -> state.loads.stream()).toList();
  }
}

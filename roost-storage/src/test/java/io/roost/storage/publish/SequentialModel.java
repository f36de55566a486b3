package io.roost.storage.publish;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The rules of loads, applied one by one to plain sets. It shares no code with the publisher. */
final class SequentialModel {
  enum Kind {
    ADD,
    REMOVE,
    REPLACE,
    ROLLBACK,
    DELETE
  }

  /** A replacement has {@code allow_removals}, and every load has {@code allow_empty}. */
  record Request(String loadId, Kind kind, Set<Integer> ids, int startVersion, int targetVersion) {
    boolean isUpdate() {
      return kind == Kind.ADD || kind == Kind.REMOVE;
    }
  }

  /** A version's loads, its ids, and the load ids whose effect it contains. */
  record State(List<Request> loads, Set<Integer> ids, Set<String> appliedLoadIds) {}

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
            switch (request.kind) {
              case ADD -> later.kind == Kind.DELETE;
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

  /** Applies {@code request} within the last version. */
  void applyLoad(Request request) {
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
    List<Request> loads = new ArrayList<>(last.loads);
    loads.add(request);
    states.set(getVersion(), new State(loads, ids, appliedLoadIds));
  }

  private List<Request> listLoadsAfter(int version) {
    return states.stream().skip(version + 1L).flatMap(state -> state.loads.stream()).toList();
  }
}

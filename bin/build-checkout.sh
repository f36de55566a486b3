# shellcheck shell=bash
# Sourced by bin/roost in a checkout. Builds when sources are newer than the jars, and exports
# ROOST_LIB_DIRECTORY as an immutable copy of the jars, so that a later build cannot break a running
# process. Child processes inherit the variable and run the same build as their parent.

tools_jar=$ROOST_HOME/roost-tools/target/roost-tools.jar
builds_directory=$ROOST_HOME/.roost/builds

is_build_stale() {
  [[ -f $tools_jar ]] || return 0
  [[ -z ${ROOST_SKIP_BUILD:-} &&
    -n $(find "$ROOST_HOME"/pom.xml "$ROOST_HOME"/roost-*/{pom.xml,src/main} "$ROOST_HOME"/clients/python/src/roost/*.py \
      -newer "$tools_jar" -print -quit) ]]
}

get_build_directory() {
  echo "$builds_directory/$(date -r "$tools_jar" +%s)"
}

update_build() {
  local build_output directory old_builds
  if command -v flock >/dev/null; then flock 9; fi
  if is_build_stale; then
    echo "Building Roost..." >&2
    rm -rf "$ROOST_HOME/roost-tools/target/lib" "$tools_jar"
    if ! build_output=$("$ROOST_HOME/bin/mvn" -B -q -T1C -Dquick package 2>&1); then
      echo "$build_output" >&2
      exit 1
    fi
  fi
  directory=$(get_build_directory)
  [[ ! -d $directory ]] || return 0
  rm -rf "$directory.partial"
  cp -R "$ROOST_HOME/roost-tools/target/lib" "$directory.partial"
  cp -R "$tools_jar" "$ROOST_HOME/roost-cli/target/native" "$directory.partial"
  old_builds=("$builds_directory"/*)
  if ((${#old_builds[@]} > 8)); then rm -rf "${old_builds[0]%.partial}"; fi
  mv "$directory.partial" "$directory"
}

if [[ ${ROOST_LIB_DIRECTORY:-} != "$builds_directory"/* || ! -d $ROOST_LIB_DIRECTORY ]]; then
  if is_build_stale || [[ ! -d $(get_build_directory) ]]; then
    mkdir -p "$builds_directory"
    update_build 9>"$builds_directory.lock"
  fi
  ROOST_LIB_DIRECTORY=$(get_build_directory)
  export ROOST_LIB_DIRECTORY
fi

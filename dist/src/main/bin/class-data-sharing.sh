# shellcheck shell=bash disable=SC2154
# Sourced by bin/epochsink. Keeps a class data sharing archive per command, which shortens the start of a JVM.
#
# The first process records the classes that it loads, and a background task turns that list into an archive. No process
# waits for it. A directory serves as the lock, and the archive appears by rename, so any number of processes may start
# at once. The cache is outside the installation, which may be read-only. Any failure only costs start-up time.

readonly LOCK_TIMEOUT_MINUTES=3

add_class_data_sharing_flags() {
  local cache=${EPOCHSINK_CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-/nonexistent}/.cache}/epochsink}
  local installation_hash content_hash
  installation_hash=$(cksum <<<"$home $java")
  # shellcheck disable=SC2012 # The listing is hashed, not parsed.
  content_hash=$(ls -lnLR "$home/lib" "$java" | cksum)
  local prefix=$cache/$archive_name-${installation_hash%% *}
  local archive=$prefix-${content_hash%% *}.jsa

  if is_archive_current "$archive"; then
    flags+=("-XX:SharedArchiveFile=$archive" -Xshare:auto)
  elif acquire_lock "$prefix.lock" 2>/dev/null; then
    flags+=("-XX:DumpLoadedClassList=$prefix.lock/recorded")
    # The outer subshell exits at once, so the task is not a child of the JVM that replaces this shell. The task
    # is a script of its own, so that a search for the JVM by its arguments does not find it.
    (bash "$home/bin/create-class-archive.sh" $$ "$java" "$class_path" "$prefix" "$archive" </dev/null >/dev/null 2>&1 &)
  fi
}

is_archive_current() {
  local archive=$1 jar
  [[ -r $archive ]] || return 1
  for jar in "$home"/lib/io.epochsink.*.jar "$home"/lib/ext/*.jar; do
    [[ ! $jar -nt $archive ]] || return 1
  done
}

acquire_lock() {
  local lock=$1
  mkdir -p "${lock%/*}" || return 1
  # A lock outlives its task if that is killed together with the JVM.
  find "$lock" -maxdepth 0 -mmin "+$LOCK_TIMEOUT_MINUTES" -exec rm -rf {} + || true
  mkdir "$lock"
}

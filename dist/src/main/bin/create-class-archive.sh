# shellcheck shell=bash
# The background task of class-data-sharing.sh. It owns the lock PREFIX.lock, in which a JVM is recording its classes.
set -euo pipefail

readonly RECORDING_SECONDS=15
readonly MAX_ARCHIVE_COUNT=12
readonly jvm_pid=$1 java=$2 class_path=$3 prefix=$4 archive=$5
readonly lock=$prefix.lock
trap 'rm -rf "$lock"' EXIT

for ((second = 0; second < RECORDING_SECONDS; second++)); do
  sleep 1
  kill -0 "$jvm_pid" || break
done

# The last line can be incomplete.
sed '$d' "$lock/recorded" >"$lock/classes"
# A process that never opened a connection, as with --help, is not representative.
grep -q io/grpc/internal/ "$lock/classes"
nice -n 19 "$java" -Xshare:dump -Xmx512m -XX:+UseSerialGC "-XX:SharedClassListFile=$lock/classes" \
  "-XX:SharedArchiveFile=$lock/$jvm_pid.jsa" -cp "$class_path"

# The JVM does not verify an archive's checksum, so a power loss must not leave a partial one.
sync "$lock/$jvm_pid.jsa"
rm -f "$prefix"-*.jsa
mv -f "$lock/$jvm_pid.jsa" "$archive"

# Each installation directory has its own archives, of 40 to 90 MB each, and nothing else removes them.
# shellcheck disable=SC2012 # The names consist of letters, digits and hyphens.
(cd "${prefix%/*}" && ls -t -- *-[0-9]*-[0-9]*.jsa | tail -n "+$((MAX_ARCHIVE_COUNT + 1))" | xargs rm -f --)

#!/usr/bin/env bash
# Starts a peer's servers on loopback, loads, measures, verifies and stops them. See README.md.
set -euo pipefail
[ $# -ge 3 ] || { echo "usage: $0 CPUS RECORDS SECONDS [redis-packed|redis-keys|tarantool] [GROUPS]" >&2; exit 2; }
cpus=$1 records=$2 seconds=$3 peer=${4:-redis-packed} groups=${5:-1}
first_port=${PORT:-17400}
here=$(cd "$(dirname "$0")" && pwd)
target=${TMPDIR:-/tmp}/peers-target
case $peer in
  redis-packed) shape=6x192@12 ;;
  redis-keys) shape=16x48@12 ;;
  tarantool) shape=16x96@012 ;;
  *) echo "unknown peer $peer" >&2; exit 2 ;;
esac

taskset -cp "$cpus" $$ >/dev/null # inherited by the build, the servers and the driver
cargo build --quiet --release --manifest-path "$here/Cargo.toml" --target-dir "$target"

dir=$(mktemp -d -p /dev/shm peers.XXXXXX)
pids=()
stop() {
  local status=$?
  [ $status = 0 ] || tail -n 5 "$dir"/*/log >&2 || true
  exec 2>/dev/null # no "Killed" notices after the JSON line
  kill -KILL "${pids[@]}" && wait "${pids[@]}" || true
  rm -rf "$dir"
  exit $status
}
trap stop EXIT

await() {
  for _ in $(seq 300); do "$@" && return; sleep 0.1; done
  echo "timed out: $*" >&2
  exit 1
}
redis_says() { [[ $(redis-cli -p "$1" "${@:3}" 2>/dev/null) == *$2* ]]; }

start_redis() { # port, primary's port
  local replica=()
  [ "$1" = "$2" ] || replica=(--replicaof 127.0.0.1 "$2")
  MALLOC_CONF=thp:always redis-server --bind 127.0.0.1 --port "$1" --save '' --appendonly no \
    --disable-thp no --proto-max-bulk-len 64gb --latency-tracking no --slowlog-log-slower-than -1 \
    --repl-diskless-sync-delay 0 --client-output-buffer-limit 'replica 0 0 0' \
    --io-threads "${IO_THREADS:-1}" --io-threads-do-reads yes "${replica[@]}" >log 2>&1 &
  pids+=($!)
  await redis_says "$1" "process_id:$!" info server
  if [ "$1" = "$2" ]; then
    redis_says "$1" peers -x function load <"$here/lua/redis.lua"
  else
    await redis_says "$1" master_link_status:up info replication
  fi
}

start_tarantool() { # port, primary's port
  tarantool "$here/lua/tarantool.lua" "$1" "$2" $((records / groups)) >log 2>&1 &
  pids+=($!)
  await test -e ready
}

for ((i = 0; i < 3 * groups; i++)); do
  mkdir "$dir/$i" && cd "$dir/$i"
  "start_${peer%-*}" $((first_port + i)) $((first_port + i / 3 * 3))
done

timeout --foreground "${LIMIT_S:-900}" "$target/release/peers" \
  "$peer" "$first_port" "$records" "$seconds" "${SHAPE:-$shape}" "${pids[@]}"

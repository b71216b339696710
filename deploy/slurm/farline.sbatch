#!/usr/bin/env bash
# Runs `farline start` on each machine of an allocation, then a command, and then `farline stop`. No root.
# The tables are saved first, also when the time limit is near.
#
#     setsid salloc --no-kill --exclusive --mem=0 --nodes 64 farline.sbatch \
#       srun --overlap --no-kill --ntasks-per-node 8 python3 job.py </dev/null >job.log 2>&1
#
# Without setsid, salloc gives the machines back as soon as its terminal hangs up, and nothing can be saved.
# sbatch runs it too, but on the first machine, whose loss then ends the job. deploy/README.md has the settings.
#
# Without --no-kill, Slurm ends the whole job when one machine fails.
#SBATCH --no-kill
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --job-name=farline
#SBATCH --signal=B:USR1@600
set -euo pipefail

# Slurm's warning reaches only a script that sbatch has started, so this one watches the clock too.
is_warned=false
trap 'is_warned=true' USR1

fail() { echo "farline.sbatch: $*" >&2; exit 1; }

[ $# -gt 0 ] || fail "give the command to run once the cluster serves"
[ -n "${SLURM_JOB_NODELIST-}" ] || fail "run this by sbatch, or by salloc --no-kill"
for program in farline etcd; do
  command -v $program >/dev/null || fail "$program is not on the PATH"
done
if (: </dev/tty) 2>/dev/null; then
  echo "farline.sbatch: if this terminal hangs up, Slurm ends the job with nothing saved; put setsid before salloc" >&2
fi
mapfile -t machines < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
# Updates need three machines, and etcd needs most of its own. Only five leave both when any two are lost.
[ ${#machines[@]} -ge 5 ] || fail "a cluster needs 5 machines to outlive two, and the allocation has ${#machines[@]}"

declare -A address
for machine in "${machines[@]}"; do
  name=$(scontrol show node "$machine" | sed -n 's/.*NodeAddr=\([^ ]*\).*/\1/p')
  # A name may stand for 127.0.1.1 on its own machine, so other addresses come first.
  address[$machine]=$(getent ahostsv4 "$name" | awk '{ print /^127\./, $1 }' | sort | awk 'NR == 1 { print $2 }') ||
    fail "$machine has no IPv4 address"
done

folder=$(realpath -m "${FARLINE_JOB_FOLDER:-farline-$SLURM_JOB_ID${SLURM_RESTART_COUNT:+-$SLURM_RESTART_COUNT}}")
port=${FARLINE_PORT:-7400}
mkdir -m 700 "$folder" || fail "each job needs a new folder, on a file system that all its machines share"

steps=()
declare -A node_steps
clean_up() {
  [ ${#steps[@]} = 0 ] || kill "${steps[@]}" 2>/dev/null || true
  wait
  rm -rf "$folder"/{secret,environment,data/*/start/{etcd,*.pem}}
}
trap clean_up EXIT
trap 'exit 143' TERM INT HUP QUIT

export FARLINE_SECRET_FILE=$folder/secret
# TLS keeps whoever can tap the network from reading or changing records. FARLINE_TLS=off saves processor time where
# the network is trusted.
export FARLINE_TLS=${FARLINE_TLS:-on}
read -ra options <<<"${FARLINE_NODE_OPTIONS-}"
# The folder is on one file server, and the next job has other machines, so only checkpoints are of use.
[[ ${options[*]-} == *--redo* ]] || options+=(--redo off)

# A step for each machine, so that one machine's end takes nothing else with it. It has a session of its own, since
# srun would pass a terminal's signals on to the node. And it is not to inherit the size of the job's tasks.
start() {
  local machine=$1
  shift
  setsid env -u SLURM_CPUS_PER_TASK -u SLURM_TRES_PER_TASK -u SRUN_CPUS_PER_TASK \
    srun --overlap --no-kill --nodes=1 --ntasks=1 --nodelist="$machine" --cpu-bind=none --export=ALL --job-name=farline \
    farline start --foreground --nodes ${#machines[@]} --address "${address[$machine]}" --port "$port" \
    --data "$folder/data/$machine" "$@" "${options[@]//%m/$machine}" </dev/null >"$folder/farline-$machine.log" 2>&1 &
  steps+=($!) node_steps[$machine]=$!
}
await_start() {
  until grep -qs FARLINE_CLUSTER= "$folder/farline-$1.log"; do
    { kill -0 "${node_steps[$1]}" 2>/dev/null && [ $SECONDS -lt 180 ]; } || fail "$1 did not start: $(cat "$folder/farline-$1.log")"
    sleep 0.1
  done
}

# The last machine begins, and so has a member of etcd, since sbatch runs this script on the first.
export FARLINE_CLUSTER=farline://${address[${machines[-1]}]}:$((port + 1))/job-$SLURM_JOB_ID
start "${machines[-1]}" --name "job-$SLURM_JOB_ID"
await_start "${machines[-1]}"
for machine in "${machines[@]::${#machines[@]}-1}"; do start "$machine" --join "$FARLINE_CLUSTER"; done
for machine in "${machines[@]}"; do await_start "$machine"; done
for variable in FARLINE_{CLUSTER,SECRET_FILE,TLS}; do
  printf 'export %s=%q\n' "$variable" "${!variable}"
done >"$folder/environment"

until farline status >"$folder/status.log" 2>&1; do
  [ $SECONDS -lt 180 ] || fail "the cluster did not start; see the logs in $folder. $(cat "$folder/status.log")"
  sleep 1
done
echo "farline.sbatch: ${#machines[@]} nodes are serving; \`source $folder/environment\` reaches them"

# Fails if the job has no limit, or Slurm does not say.
end_of_job() {
  SLURM_TIME_FORMAT=%s timeout 10 scontrol show job "$SLURM_JOB_ID" 2>/dev/null | grep -oP '\bEndTime=\K[0-9]+\b(?!-)'
}
is_running() { kill -0 "$@" 2>/dev/null; }

margin=${FARLINE_STOP_SECONDS:-600} heeds_warning=true
# A short job would otherwise be stopped as soon as it has begun.
if end=$(end_of_job) && ((end - $(date +%s) < 2 * margin)); then
  margin=$(((end - $(date +%s)) / 2)) heeds_warning=false
fi
is_time_up() {
  # The limit may be changed while the job runs.
  if ((SECONDS >= ${next_look:-0})); then
    end=$(end_of_job) || true
    next_look=$((SECONDS + 30))
  fi
  { $is_warned && $heeds_warning; } || { [ -n "$end" ] && (($(date +%s) >= end - margin)); }
}

# The shell would put its traps off until a command in the foreground had ended.
is_cancelled=false
trap 'is_cancelled=true' TERM INT HUP QUIT
(trap - INT QUIT && exec "$@") <&0 &
command=$!
steps+=("$command")
while is_running $command && ! $is_cancelled && ! is_time_up; do sleep 0.2 || true; done
# A terminal's signals would also end the small programs that this script runs.
trap '' INT HUP QUIT
! is_running $command || echo "farline.sbatch: the job is about to end, so updates are refused from now on" >&2 || true

# Somebody else may have stopped the cluster. Only a supervisor's word shows that, since steps also end in other ways.
is_stopped() { grep -hs '^the cluster has been stopped' "$folder"/farline-*.log >"$folder/stop.out"; }
try_to_stop() {
  setsid farline stop --checkpoint >"$folder/stop.out" 2>>"$folder/stop.log" &
  steps+=($!)
  while is_running $! && is_running "${node_steps[@]}"; do sleep 0.2 || true; done
  ! is_running $! && wait $! && cat "$folder/stop.out"
}

# A machine that is lost meanwhile may fail one attempt. A signal only asks for the save that is under way.
stop() {
  local attempts=0
  until is_stopped; do
    if ! is_running "${node_steps[@]}" || ((++attempts > 3)); then
      ! is_stopped || break
      cat "$folder/stop.log" >&2
      fail "the tables were not saved; any earlier checkpoint is in $folder/data"
    elif try_to_stop; then
      break
    fi
    # A stop is refused while the nodes are ending for another, and the supervisors speak only after that.
    for _ in {1..25}; do is_stopped || sleep 0.2 || true; done
  done
}
is_only_in_logs() { grep -q 'its redo logs have every update' "$folder/stop.out"; }

: >"$folder/stop.log"
stop
# Somebody else's plain stop has left the tables on machines that are about to be given back.
if is_only_in_logs; then
  echo "farline.sbatch: the nodes are started again from their redo logs, to save a checkpoint" >&2 || true
  while is_running "${node_steps[@]}"; do sleep 0.2 || true; done
  for machine in "${machines[@]}"; do
    mv "$folder/farline-$machine.log"{,.1}
    start "$machine"
  done
  began=$SECONDS
  until farline status >"$folder/status.log" 2>&1; do
    ((SECONDS < began + ${FARLINE_STOP_SECONDS:-600})) ||
      fail "the tables are only in the machines' redo logs. $(cat "$folder/status.log")"
    sleep 1 || true
  done
  stop
  ! is_only_in_logs || fail "the tables are only in the machines' redo logs"
fi
if grep -q 'is confirmed' "$folder/stop.out"; then
  # Somebody else's stop has told only them its name. Names rise with time.
  printf '%s\n' "$folder"/data/*/checkpoint-*/confirmed | sed -E 's|.*/checkpoint-(.*)/confirmed|\1|' | sort | tail -1 >"$folder/checkpoint"
  echo "farline.sbatch: the next job can begin with \`farline restore --checkpoint $(cat "$folder/checkpoint") --from $folder/data/*\`"
fi

# A command that has been refused an update gets a moment to end in its own way.
for _ in {1..25}; do ! is_running $command || sleep 0.2; done
! is_running $command || exit 143
wait $command

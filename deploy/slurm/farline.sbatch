#!/usr/bin/env bash
# Starts etcd and a farline node on each machine of an allocation, runs a command, and stops them. No root.
# The tables are saved first, also when the time limit is near.
#
#     salloc --no-kill --exclusive --mem=0 --nodes 64 farline.sbatch srun --overlap --no-kill --ntasks-per-node 8 python3 job.py
#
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
for program in farline etcd openssl; do
  command -v $program >/dev/null || fail "$program is not on the PATH"
done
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

steps=() node_steps=()
clean_up() {
  [ ${#steps[@]} = 0 ] || kill "${steps[@]}" 2>/dev/null || true
  wait
  rm -rf "$folder"/{etcd,secret,environment}
}
trap clean_up EXIT
trap 'exit 143' TERM INT

# A step for each program on each machine, so that one machine's end takes nothing else with it. The program
# is started again if it fails: etcd from its data, and a node as a new and empty member.
keep_running() {
  local machine=$1 program=$2
  shift
  srun --overlap --no-kill --nodes=1 --ntasks=1 --nodelist="$machine" --cpu-bind=none --export=ALL --job-name="$program" \
    bash -c 'until "$@"; do sleep 1; done' - "$@" </dev/null >"$folder/$program-$machine.log" 2>&1 &
  steps+=($!)
}

# The last machines are taken, since sbatch runs this script on the first.
etcd_machines=("${machines[@]: -5}")
members='' endpoints='' addresses=''
for machine in "${etcd_machines[@]}"; do
  members+=,$machine=https://${address[$machine]}:$((port + 2))
  endpoints+=,${address[$machine]}:$((port + 1))
  addresses+=,IP:${address[$machine]}
done

# Other users can reach these ports. Only holders of this job's certificate get into etcd.
mkdir -m 700 "$folder/etcd"
certify() {
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 -subj "/CN=$1" \
    -keyout "$folder/etcd/$1.key" -out "$folder/etcd/$1.pem" "${@:2}" 2>"$folder/openssl.log" ||
    fail "openssl 3 could not make a certificate; see $folder/openssl.log"
}
certify authority
certify job -CA "$folder/etcd/authority.pem" -CAkey "$folder/etcd/authority.key" \
  -addext basicConstraints=CA:FALSE -addext "subjectAltName=${addresses#,}"

export FARLINE_CLUSTER=etcd://${endpoints#,}/job-$SLURM_JOB_ID FARLINE_SECRET_FILE=$folder/secret
# TLS keeps whoever can tap the network from reading or changing records. It is off because a move then takes 12.9 µs
# of processor time in place of 10.5 (journal/tls.md). Set FARLINE_TLS=on where the network is not trusted.
export FARLINE_TLS=${FARLINE_TLS:-off} FARLINE_ETCD_CA=$folder/etcd/authority.pem
export FARLINE_ETCD_CERT=$folder/etcd/job.pem FARLINE_ETCD_KEY=$folder/etcd/job.key
farline secret >"$folder/secret.log" 2>&1 || fail "$(cat "$folder/secret.log")"
for variable in FARLINE_{CLUSTER,SECRET_FILE,TLS,ETCD_CA,ETCD_CERT,ETCD_KEY}; do
  printf 'export %s=%q\n' "$variable" "${!variable}"
done >"$folder/environment"

# A machine with several addresses may call from one that the certificate lacks. The certificate is proof enough, since
# this job's authority has signed no other. The option has lost its prefix in later versions of etcd.
any_source=--peer-skip-client-san-verification
[[ $(etcd --help 2>&1) = *"$any_source"* ]] || any_source=--experimental-${any_source#--}
for machine in "${etcd_machines[@]}"; do
  clients=https://${address[$machine]}:$((port + 1)) peers=https://${address[$machine]}:$((port + 2))
  keep_running "$machine" etcd --name "$machine" --data-dir "$folder/etcd/data-$machine" --pre-vote --auto-compaction-retention 10m \
    --initial-cluster "${members#,}" --initial-cluster-token "job-$SLURM_JOB_ID" \
    --listen-client-urls "$clients" --advertise-client-urls "$clients" \
    --listen-peer-urls "$peers" --initial-advertise-peer-urls "$peers" "$any_source" \
    --{,peer-}client-cert-auth --{,peer-}trusted-ca-file="$FARLINE_ETCD_CA" \
    --{,peer-}cert-file="$FARLINE_ETCD_CERT" --{,peer-}key-file="$FARLINE_ETCD_KEY"
done
read -ra options <<<"${FARLINE_NODE_OPTIONS-}"
for machine in "${machines[@]}"; do
  keep_running "$machine" farline node --nodes ${#machines[@]} --listen "${address[$machine]}:$port" \
    --data "$folder/data/$machine" "${options[@]//%m/$machine}"
  node_steps+=($!)
done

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
trap 'is_cancelled=true' TERM INT
(trap - INT QUIT && exec "$@") <&0 &
command=$!
steps+=("$command")
while is_running $command && ! $is_cancelled && ! is_time_up; do sleep 0.2 || true; done
! is_running $command || echo "farline.sbatch: the job is about to end, so updates are refused from now on" >&2

# The command may have stopped the cluster itself. A machine that is lost meanwhile may fail one attempt.
trap 'exit 143' TERM INT
attempts=0
while is_running "${node_steps[@]}" && ! farline stop; do
  ((++attempts < 3)) || fail "the tables were not saved; any earlier checkpoint is in $folder/data"
done
! compgen -G "$folder/data/*/checkpoint-*/confirmed" >/dev/null ||
  echo "farline.sbatch: the next job can begin with \`farline restore --from $folder/data/*\`"

# A command that has been refused an update gets a moment to end in its own way.
for _ in {1..25}; do ! is_running $command || sleep 0.2; done
! is_running $command || exit 143
wait $command

#!/usr/bin/env bash
# Starts etcd and a farline node on each machine of an allocation, runs a command, and stops them. No root.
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
set -euo pipefail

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

steps=()
stop() {
  [ ${#steps[@]} = 0 ] || kill "${steps[@]}" 2>/dev/null || true
  wait
  rm -rf "$folder"/{etcd,secret,environment}
}
trap stop EXIT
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
done

until farline status >"$folder/status.log" 2>&1; do
  [ $SECONDS -lt 180 ] || fail "the cluster did not start; see the logs in $folder. $(cat "$folder/status.log")"
  sleep 1
done
echo "farline.sbatch: ${#machines[@]} nodes are serving; \`source $folder/environment\` reaches them"
"$@"

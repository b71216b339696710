# shellcheck shell=bash
# shellcheck disable=SC2317 # xargs calls `one`
# The end of each check.sh, which defines `cases`: it has Spin search each of them. Needs spin and a C compiler.
#
#   ./check.sh             all cases
#   ./check.sh R4          the cases whose line matches a pattern
#   TRACE=1 ./check.sh R4  also print each counterexample, step by step
#   JOBS=4 ./check.sh      limit the cases run at once (the largest takes 3 GiB)
#
# A case expects one of:
#   ok      the search is exhaustive and finds no error
#   bad_*   a counterexample that breaks this check first
#
# With UNREDUCED set, the search does without partial order reduction, and a trace is of the shortest counterexample.

# one NUMBER MODEL EXPECTED SWITCH...: prints one line, and fails if the result is not the one expected.
one() {
    local dir=$work/$1 model=$2 want=$3 got verdict=FAIL optimise=-O0
    local compile=("${CC:-cc}" -w -DSAFETY -DMEMLIM=6000 ${UNREDUCED:+-DNOREDUCE} -o pan pan.c)
    shift 3
    [[ $want == ok ]] && optimise=-O2       # a counterexample takes less time to find than -O2 does
    mkdir "$dir" && cp "$here/$model.pml" "$work/common.h" "$dir" && cd "$dir" || return
    if spin "${@/#/-D}" -a "$model.pml" >log 2>&1 && "${compile[@]}" "$optimise" >>log 2>&1; then
        ./pan -n -m100000 -w24 >log 2>&1 || true
    fi

    if grep -q 'errors: 0$' log && ! grep -qE 'not completed|too small|out of memory|MEMLIM' log; then
        got=ok
    elif grep -q '^pan:1: assertion violated' log; then
        got=$(grep '^pan:1:' log | grep -oE 'bad_[a-z_]+' || echo assertion)
    elif grep -q '^pan:1: invalid end state' log; then
        got=deadlock
    else
        got=incomplete
    fi
    [[ $got == "$want" ]] && verdict=pass

    printf '%-4s %-8s %-56s %-23s %9s states\n' "$verdict" "$model" "${*:-intact}" "$got" \
        "$(awk '/states, stored/ { print $1 }' log)" >line
    [[ $got == incomplete ]] && tail -n 5 log >>line
    if [[ ${TRACE:-} && -f $model.pml.trail && ${UNREDUCED:-} ]]; then
        "${compile[@]}" -O2 -DREACH && ./pan -n -i -m100 -w24 >log 2>&1
        spin "${@/#/-D}" -t -T -B "$model.pml" | sed -e '/^spin:/,$d' -e 's/^/        /' >>line
    elif [[ ${TRACE:-} && -f $model.pml.trail ]]; then
        spin "${@/#/-D}" -t -p -g -l "$model.pml" >>line
    fi
    [[ $verdict == pass ]]
}

here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$(dirname "${BASH_SOURCE[0]}")/common.h" "$work"
export here work UNREDUCED
export -f one

cores=$(nproc)
cases | grep -E -- "${1:-.}" | nl -n rz -w 3 >"$work/cases"
status=0
xargs -L 1 -P "${JOBS:-$((cores < 8 ? cores : 8))}" bash -c 'one "$@"' one <"$work/cases" || status=1
cat "$work"/*/line
if ((status == 0)); then echo "all $(wc -l <"$work/cases") cases as expected"; else echo FAILED; fi
exit "$status"

"""Compares a slow stretch of a benchmark with the calm around it, from the traces of its parts.

Times are seconds since 1970. scripts/slow-machines and scripts/slow-machines-table share this.
"""
import math

RECOVERED = 0.85
GRACE_S = 3
COLUMNS = ["calm moves/s", "slow / calm", "calm p50 ms", "slow p50 ms", "85% back after s", "longest stall ms", "maps"]


def within(trace, field, step_s, start, end):
    """The entries of a series whose middles lie between two times."""
    first, last = (max(0, round((time - trace["began_unix_s"]) / step_s)) for time in (start, end))
    return trace[field][first:last]


def rate(traces, stretches):
    tenths = [[n for stretch in stretches for n in within(trace, "moves_by_tenth", 0.1, *stretch)] for trace in traces]
    if not all(tenths):
        raise SystemExit(f"the run does not cover {stretches}")
    return sum(10 * sum(moves) / len(moves) for moves in tenths)


def median_ms(traces, stretches):
    """The median of the parts' medians for each second, weighted by their moves."""
    medians = []
    for trace in traces:
        seconds = {**trace, "numbers": range(len(trace["move_p50_ms_by_second"]))}
        for second in (second for stretch in stretches for second in within(seconds, "numbers", 1, *stretch)):
            if (median := trace["move_p50_ms_by_second"][second]) is not None:
                medians.append((median, sum(trace["moves_by_tenth"][10 * second : 10 * second + 10])))
    half = sum(moves for _, moves in medians) / 2
    for median, moves in sorted(medians):
        half -= moves
        if half <= 0:
            return median
    return math.nan


def recovery_s(traces, start, end, calm):
    """The time until both the next second and all that is left until `end` have 85% of the calm rate.

    The second condition keeps one good second, such as that before a fault bites, from counting.
    """
    for tenth in range(int(10 * (end - start - 1)) + 1):
        time = start + tenth / 10
        if min(rate(traces, [(time, time + 1)]), rate(traces, [(time, end)])) >= RECOVERED * calm:
            return tenth / 10
    return None


def compare(traces, calm_stretches, start, end, maps):
    """The cells under COLUMNS. The slow rate and median leave out the first GRACE_S after `start`."""
    calm, slow = rate(traces, calm_stretches), [(start + GRACE_S, end)]
    back = recovery_s(traces, start, end, calm)
    # A wait is entered when it ends, which may be just after the fault does.
    stall = max(max(within(trace, "longest_ms_by_second", 1, start - 0.5, end + 1.5)) for trace in traces)
    medians = (f"{median_ms(traces, stretches):.1f}" for stretches in (calm_stretches, slow))
    ratio = f"{rate(traces, slow) / calm:.0%}" if calm else "-"
    return [f"{calm:,.0f}", ratio, *medians, "never" if back is None else back, stall, maps]


def print_row(cells):
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_heading(columns):
    print_row(["case", *columns])
    print_row(["---", *["--:"] * len(columns)])

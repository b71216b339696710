#!/usr/bin/env python3
"""Audits the checkout in the current directory against the promises in promises.md. See README.md.

    run.py                 builds, runs the standard scenarios, and gives a verdict for each promise
    run.py NAME[:SEED]...  the same for these scenarios; `all` is every one, `examined` those with the examiner,
                           and `round` those that go round slow machines
    run.py --list          lists the scenarios
    run.py --build         only builds

Exit status: 0 if every promise that was checked held, 1 if one was broken, 2 if the audit could not run."""
import sys

sys.dont_write_bytecode = True
import os, re, shutil, signal, time, traceback
from pathlib import Path
import attack, examined, job, scenarios
from build import HERE, build, give_up
from judge import judge
from lab import Lab, Stuck


def run(name, work, programs):
    body, arguments, options, _ = scenarios.ALL[name.split(":")[0]]
    seed = {"seed": int(name.split(":")[1])} if ":" in name else {}
    lab, began = Lab(name, work / "runs" / f"{name.replace(':', '-')}-{time.strftime('%H%M%S')}-{os.getpid()}", *programs, **options, **seed), time.time()
    try:
        lab.boot()
        try:
            last_checks = body(lab, *arguments)
        except Stuck as why:
            last_checks = lab.expect("D4", False, f"the scenario could not go on: {why}")
        lab.finish()
    finally:
        lab.destroy()
    judge(lab)
    if callable(last_checks):
        last_checks()
    broken = [f"  BROKEN {promises}: {text}" for promises, held, text in lab.checks if not held]
    shown = [text for promises, held, text in lab.checks if held and (promises in ("B5", "B7", "D2") or "groups legal" in text or "planted faults" in text)]
    figures = [f"  {note.split(' ', 2)[2]}" for note in lab.notes if note.split()[1] == "="]
    report = "\n".join([f"{name}: {'BROKEN' if broken else 'held'}, {time.time() - began:.0f} s, {lab.epochs} epochs. " + "; ".join(shown), *figures, *broken])
    print(report, file=open(work / "results.txt", "a")), print(report + f"\n  the record is in {lab.dir}" * bool(broken), flush=True)
    if not broken and "AUDIT_KEEP" not in os.environ:
        shutil.rmtree(lab.dir)
    return lab.checks


def main(names):
    if names[:1] in (["-h"], ["--help"]):
        return print(__doc__)
    if names == ["--list"]:
        for name, (body, _, _, is_standard) in scenarios.ALL.items():
            print(f"{'*' if is_standard else ' '} {name:30} {(body.__doc__ or '').splitlines()[0] if body.__doc__ else ''}")
        return print("* is in the standard set")
    checkout = Path(os.environ.get("FARLINE_CHECKOUT", ".")).resolve()
    work = Path(os.environ.get("AUDIT_WORK", checkout / "target/audit")).resolve()
    if names == ["--build"]:
        return build(checkout, work)
    names = list(scenarios.ALL) if names == ["all"] else names or [name for name, entry in scenarios.ALL.items() if entry[3]]
    sets = {"examined": [it for it in scenarios.ALL if it.startswith("examined-")], "round": [it for it, entry in scenarios.ALL.items() if entry[2].get("goes_round")]}
    names = [each for name in names for each in sets.get(name, [name])]
    if unknown := [name for name in names if name.split(":")[0] not in scenarios.ALL]:
        give_up(f"there is no scenario {unknown}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that the lab is taken down
    programs, held, broken = build(checkout, work), {}, {}
    for name in names:
        try:
            checks = run(name, work, programs)
        except Exception:
            traceback.print_exc()
            checks = [("audit", False, "")]
        for promises, did_hold, _ in checks:
            for promise in promises.split():
                (held if did_hold else broken).setdefault(promise, {})[name] = None
    list_path = next((path for path in [HERE / "promises.md", HERE.parent / "promises.md"] if path.exists()), None)
    words = dict(re.findall(r"^\| ([BD]\d+) \| (.*?) \|", list_path.read_text(), re.M)) if list_path else {}
    checked, failed = sorted({*held, *broken} - {"audit"}, key=lambda id: (id[0], int(id[1:]))), broken.pop("audit", None)
    print()
    for promise in checked:
        verdict = f"BROKEN in {', '.join(broken[promise])}" if promise in broken else f"held in {len(held[promise])}"
        print(f"{promise:4} {words.get(promise, '')[:80]:80}  {verdict}")
    print(f"not checked: {' '.join(id for id in words if id not in checked)}\n" * bool(words), end="")
    print(f"could not be run or judged: {', '.join(failed)}\n" if failed else "", end="")
    print(f"{len(checked) - len(broken)} promises held, {len(broken)} broken{': ' * bool(broken)}{' '.join(id for id in checked if id in broken)}")
    sys.exit(1 if broken else 2 if failed else 0)


if __name__ == "__main__":
    main(sys.argv[1:])

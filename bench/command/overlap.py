#!/usr/bin/env python3
"""Counts how often a command of `fablock run` still acts after the next owner has been granted the lock.

The command's child writes to a file without pause. The next owner, which is already waiting, writes to the
same file. Usage: overlap.py [TRIALS], with fablock on PATH.
"""
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile

WRITER = 'echo $PPID; (while :; do echo old; done >> "$0") & wait'
HEIRS = {"run": ["run", "pool", "job", "--", "echo", "new"], "append": ["append", "--json", "pool", "job"]}


def strike(blow: str, front: int, keeper: int) -> None:
    if blow == "revoke":
        subprocess.run(["fablock", "revoke", "--pid", str(front), "pool"], stdout=subprocess.DEVNULL)
    elif blow == "stop":
        os.kill(front, signal.SIGSTOP)
    elif blow.endswith("both"):
        for number in [signal.SIGSTOP] + [signal.SIGKILL] * blow.startswith("kill"):
            os.kill(front, number)
            os.kill(keeper, number)
    else:
        os.kill(keeper if blow == "kill keeper" else front, signal.SIGKILL)


def someone_waits() -> bool:
    report = subprocess.check_output(["fablock", "status", "--json", "--sample", "0", "pool"])
    return len(json.loads(report)["peers"]) > 1


def overlaps(blow: str, heir_words: list[str]) -> bool:
    log = pathlib.Path("log")
    log.write_bytes(b"")
    run = ["fablock", "run", "--lease", "0.3", "pool", "job", "--"]
    holder = subprocess.Popen([*run, "sh", "-c", WRITER, log],
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert holder.stdout is not None
    keeper = int(holder.stdout.readline())
    with log.open("ab") as output:
        heir = subprocess.Popen(["fablock", *heir_words], stdin=subprocess.PIPE, stdout=output)
    assert heir.stdin is not None
    heir.stdin.write(b"row")
    heir.stdin.close()
    while heir.poll() is None and not someone_waits():
        continue
    if heir.poll() is None:
        strike(blow, holder.pid, keeper)
    heir.wait()
    holder.send_signal(signal.SIGCONT)
    holder.communicate()
    return log.read_bytes().endswith(b"old\n")


def main() -> None:
    trials = int(sys.argv[1]) if len(sys.argv) > 1 else 100
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        subprocess.run(["fablock", "init", "pool"], check=True)
        for blow in ["kill", "stop", "kill keeper", "kill both", "stop both", "revoke"]:
            counts = {heir: sum(overlaps(blow, HEIRS[heir]) for _ in range(trials)) for heir in HEIRS}
            print(f"{blow:12} overlaps in {trials} trials, by next owner: {counts}", flush=True)


if __name__ == "__main__":
    main()

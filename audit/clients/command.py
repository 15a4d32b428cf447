"""A client that uses `fablock run`, `append`, `settle` and `cat` as a script would."""

import base64
import json
import random
import re
import signal
import subprocess

from audit.clients.load import repeat_until_stopped
from audit.clients.peer import describe_row, make_row
from audit.record import SECOND, Recorder
from audit.workload import COLUMNS, LEDGERS, USUAL_TIMEOUT, command, run_command

JOB = 'echo "$FABLOCK_EPOCH $FABLOCK_DIRTY"; read status; exit "${status:-1}"'
WAIT = int(USUAL_TIMEOUT * SECOND)

# What the exit statuses mean for each subcommand. Before its job starts, `run` gives 75 only for a seat.
FAILURES = {69: "unavailable", 77: "refused", -signal.SIGKILL: "killed"}
OF_LOCKING = FAILURES | {1: "timeout", 75: "timeout"}
OF_JOB = {75: "revoked", -signal.SIGKILL: "killed"}
OF_APPEND = FAILURES | {73: "column_full", 75: "timeout"}
OF_SETTLE = FAILURES | {75: "timeout"}
OF_CAT = FAILURES | {0: "unseen", 75: "truncated"}


def meaning(status: int, meanings: dict[int, str]) -> str:
    return meanings.get(status, f"exit status {status}")


def token_in_doubt(status: int, said: str) -> str | None:
    found = re.search(r"\b[0-9a-f]+(-[0-9a-f]+){4}\b", said)
    return found[0] if found and status == 71 else None


class CommandUser:
    def __init__(self, region: str, host: str, recorder: Recorder) -> None:
        self.region, self.recorder = region, recorder
        self.options = ["--host", host, "--wait", USUAL_TIMEOUT]

    def work(self) -> None:
        repeat_until_stopped(self.recorder, [self.run, self.append, self.run, self.cat], 0.1)

    def run(self) -> None:
        name, clean, status = random.choice(LEDGERS), random.random() < 0.5, random.choice([0, 0, 3])
        words = ["run", *self.options, *["--mark-clean"] * clean, self.region, name]
        with self.recorder.call("lock", domain=name, wait=WAIT) as lock:
            job = subprocess.Popen(
                command(*words, "--", "sh", "-c", JOB),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            assert job.stdout
            if told := job.stdout.readline().split():
                lock.update(epoch=int(told[0]), dirty=told[1] == "1")
            else:
                lock["said"] = job.communicate()[1]
                lost = job.returncode == 75 and "lost the lock" in lock["said"]
                lock["result"] = "revoked" if lost else meaning(job.returncode, OF_LOCKING)
        if not told:
            return
        dirty = status != 0 or (lock["dirty"] and not clean)
        with self.recorder.call("unlock", guard=lock["n"], dirty=dirty) as unlock:
            said = job.communicate(f"{status}\n")[1]
            if job.returncode != status:
                unlock.update(result=meaning(job.returncode, OF_JOB), said=said)

    def append(self) -> None:
        name, word = random.choice(COLUMNS), self.recorder.unique_word()
        row = make_row(word).decode()
        with self.recorder.call("append", domains=[name], row=word, size=len(row), wait=WAIT) as outputs:
            done = run_command("append", "--json", *self.options, self.region, name, input=row)
            if done.returncode == 0:
                outputs.update(json.loads(done.stdout), outcome="committed")
            elif token := token_in_doubt(done.returncode, done.stderr):
                outputs.update(outcome="unknown", result="unknown", token=token)
            else:
                result = meaning(done.returncode, OF_APPEND)
                outcome = "unknown" if result == "killed" else "not_committed"
                outputs.update(outcome=outcome, result=result, said=done.stderr)
        if outputs["result"] == "unknown" or (outputs["result"] == "ok" and random.random() < 0.25):
            any(self.settle(word, outputs["token"]) for _ in range(3))

    def settle(self, word: str, token: str) -> bool:
        with self.recorder.call("settle", row=word) as outputs:
            done = run_command("settle", *self.options, self.region, token)
            if done.returncode in (0, 1):
                outputs["outcome"] = "not_committed" if done.returncode else "committed"
            else:
                outputs.update(result=meaning(done.returncode, OF_SETTLE), said=done.stderr)
        return "outcome" in outputs

    def cat(self) -> None:
        name = random.choice(COLUMNS)
        with self.recorder.call("rows", domain=name) as outputs:
            done = run_command("cat", "--json", self.region, name)
            rows = [json.loads(line) for line in done.stdout.splitlines()]
            if rows and done.returncode in (0, 75):
                found = [describe_row(r["position"], r["epoch"], base64.b64decode(r["base64"])) for r in rows]
                outputs.update(rows=found, next=rows[-1]["next"])
            else:
                outputs.update(result=meaning(done.returncode, OF_CAT), said=done.stderr)

# The independent checks of format 4

## Stage 1

Two testers, both models and new to the code, had the manual and the code, and neither the journal nor our view of what was safe. They worked for about 30 and 35 minutes on a crowded machine, so they judged no times.
A third model [checked the tests that had been changed](changed-tests.md).

| Tester | What held | Finds |
|---|---|---|
| Operators' rules | 343 kills, stops and revocations of `run`, and 32 partitions. 3,981 damaged files, of which no refused restore changed one. 160 foundings. 69 backups under load. 1,320 pairs of value and type. 139 killed migrations. 91 histories of servers with rollbacks | 16: four losses, seven wrong answers, two dead ends and three minor |
| A record of calls under faults, on the shim, `direct`, a lone server and mirrors | 4.6 M calls, 4.9 M rows and 6,934 faults, with 32 of 32 forgeries rejected. For fences, 451,000 calls and 743 faults, with 11 of 11. Through loaded servers, 241,000 rows and 14 faults, with 15 of 16 | 16, mostly in the new fence |

**The lesson.** The rule "the process is the owner" held wherever it was applied, and seven finds were about *when* it was applied: the fence was taken at the queue and not at the call, or asked about a life and not a guard.
Two were regressions of this stage, and one of those left torn data marked clean. All were found within ten minutes of a tester's start, and none by the author's own tests.

The fixes of these finds have had no tester of their own, apart from a rerun of nine reproducers.

### Not fixed

| Find | Why |
|---|---|
| A job of `run_in_executor`, or a plain thread, that outlives its lost block can append | Its change starts with no guard open, and it has no context. Only a patch of asyncio could mark it, and those patches are what we removed. It needs `under` |
| A second table's row can land a whole pause after the takeover | It holds the column's lock meanwhile, so it is never behind the successor's. A successor that only reads can miss it |
| One open guard stops the process's rows from being offered. A median wait went from 27 ms to 5.7 s, in one crowded run each | It follows from the rule, until stewards carry fenced rows. `independent()` gave 15 ms |
| A bound row may pass another thread's `submit_all` | The two could deadlock otherwise. The order's promise is narrower than it was |

The README's known issues have the smaller ones.

### The older recorders

Unchanged, the recorders of format 3 fail on this code. They take any `revoked` for the loss of the guard that was used, expect no bystander's row to be refused, and restore a damaged file with no `--accept-loss`.
Their runs through loaded servers did not end, probably because a guard that they keep open stops the offers. They held once the tester had allowed for those rules and made the columns independent, and had excused rows that are refused while an unlock is returning.
One forgery passed the unchanged recorder by path, and another the mended one for servers. Nobody looked into why.

# deposed-thread-appends-through-new-guard

State: fixed.

Found by a model that tested the clients.

**How it showed.** A paused leader was replaced. Still inside its `with`, it locked a column, trying again after `Revoked` as the manual
says. It truncated the new leader's confirmed row, and appended its own.

**Cause.** The test for a dead guard was made by the calls that take their own locks. Calls through a guard never made it.

**Fix.** The test now also comes before a draft is written and before it is committed, before `truncate`, and before a transaction that
adds or drops rows.

| Where to test | Verdict |
|---|---|
| In `lock` | No: the manual tells callers to lock again, often before the old guard is overwritten |
| In `Owner`, which every such call makes | No: a submitting thread commits other threads' rows through it, and they would be refused. Its errors also pass through `Holding::call`, which would end the healthy new life |
| **At the four entries, outside `Holding::call`** | Chosen |

Plain writes under a new guard are still allowed. They were never promised otherwise, and that guard is sound.

**Test.** `Fences.NothingChangesThroughANewGuard`, which also checks that the new life survives the refusals.

**Cost.** Two uncontended mutexes for each test. A program that kept a dead guard and went on appending under new ones must now drop it.

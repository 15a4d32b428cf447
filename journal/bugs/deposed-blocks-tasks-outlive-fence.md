# deposed-blocks-tasks-outlive-fence

State: open.

Found by a model that tested Python and asyncio. The release has it too.

**How it showed.** A leader ran two workers under `gather`, and was deposed. One got `Revoked`, which ended the block. The other went on, and its rows landed under the successor.

**Cause.** A fence ends with its guard.

**Not fixed.** The fence could outlast a block whose life was revoked. But a task that was first started inside it for everybody's use, such as a pool's writer, would then be refused for ever, with nothing to let go of. So would the later
children of the task that called `aio.lock`, if another entered the block. Use a `TaskGroup`, or pass `under=guard`.

**Test.** `test_deposed_leaders_tasks_append[inside]`, an expected failure.

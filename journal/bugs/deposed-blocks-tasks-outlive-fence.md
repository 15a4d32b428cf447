# deposed-blocks-tasks-outlive-fence

State: fixed.

Found by a model that tested Python and asyncio. The release has it too.

**How it showed.** A leader ran two workers under `gather`, and was deposed. One got `Revoked`, which ended the block. The other went on, and its rows landed under the successor.

**Cause.** A fence ends with its guard.

**Fix.** Only a successful unlock lifts the fence from the tasks that were started inside. See [asyncio-callers.md](../asyncio-callers.md#tasks-that-the-context-does-not-place).

**Test.** `test_deposed_blocks_tasks_outlive_fence` and `test_deposed_leaders_tasks_append[inside]`.

**Cost.** A task that was first started inside a block for everybody's use is refused for good if that block loses its lock. It must be started outside, or in a new context.

# aio-lock-breaks-anyio-on-eager-loop

State: fixed.

Found by a model that tested the interfaces. The release sets no task factory.

**How it showed.** On a loop with asyncio's eager task factory, AnyIO's task groups failed once any `aio.lock` had run.

**Cause.** AnyIO must not start its tasks eagerly, and knows that factory by its `__code__`, which our wrapper hid.

**Fix.** The standard loops' factory is [no longer wrapped](../fences.md#the-oldest-handlers). On others the wrapper shows the attributes of what it wraps.

**Test.** `test_aio_lock_breaks_anyio_on_eager_loop`, which looks at the factory as AnyIO does. AnyIO itself was not run.

**Cost.** AnyIO makes those tasks by itself, so they count as handlers.

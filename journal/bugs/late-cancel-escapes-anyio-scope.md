# late-cancel-escapes-anyio-scope

State: fixed.

Found by a model that tested the interfaces. The release does not have it.

**How it showed.** `aio.submit` was bounded by AnyIO's `move_on_after` while the queue was full. About one in 30 ended its whole task as cancelled.

**Cause.** A cancellation that comes too late to take the row back is [delivered again](../asyncio-callers.md#taking-a-place), and had lost its message. AnyIO knows its own by that.

**Fix.** The message is passed on.

**Test.** `test_late_cancel_escapes_anyio_scope`, which checks the message and does not use AnyIO.

**Cost.** None.

# stream-swallows-ctrl-c

State: fixed.

Found by a model that read bug reports on other systems.

**How it showed.** Ctrl-C in a generator that fed a stream came out of `append` as `InvalidArgument`, so a loader skipped that file and went on.

**Cause.** pyarrow turns the generator's exception into a message.

**Fix.** The read notes which signals come. If it fails after a SIGINT, it raises `KeyboardInterrupt`. Looking for that word in the message would have let data forge it.

**Test.** `test_stream_swallows_ctrl_c`.

**Cost.** A stream that fails for another cause, after a SIGINT whose handler raised nothing, gives `KeyboardInterrupt` too.

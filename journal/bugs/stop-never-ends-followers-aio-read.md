# stop-never-ends-followers-aio-read

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A `Stop` was requested while a follower waited. `aio.read` went on waiting, and `read()` raised `Timeout`.

**Cause.** An interrupted `Following::read` gave an empty list and no error.

**Fix.** It fails with `cancelled`, in every language, and `aio.read` asks it to once the stop is requested.

**Test.** `test_stop_never_ends_followers_aio_read`.

**Cost.** In C++ and C a stopped read is now an error, where it was empty.

# removed-name-stops-follower

State: fixed.

**Who found it.** A model that tested every interface.

**How it showed.** A follower that had a descriptor, as under `aio.read`, had an unread row of one name, and that name was removed. It then gave nothing of any name.

**Cause.** The background thread sleeps while news is waiting. `remove` threw the news away, and did not wake it.

**Fix.** It does now. The other two calls that drop news, `add` and `read`, already did.

**Test.** `Follow.RemovedNameStopsFollower`.

**Cost.** None.

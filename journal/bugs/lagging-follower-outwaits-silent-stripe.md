# lagging-follower-outwaits-silent-stripe

State: fixed.

**Who found it.** A model that tested the C and C++ interfaces.

**How it showed.** A truncation overtook a follower that was far behind, while stripe 0 was silent. A read outlasted its timeout by a second for each megabyte of the
backlog.

**Cause.** The time that is allowed for large rows was also spent on waiting for the catalogue.

**Fix.** Such a read first asks stripe 0 for one line, with the usual patience.

**Test.** `TwoStripes.LaggingFollowerOutwaitsSilentStripe`.

**Cost.** One more round trip before a large slow read. A stripe that falls silent within that read still gets the whole time.

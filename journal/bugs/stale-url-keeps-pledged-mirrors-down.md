# stale-url-keeps-pledged-mirrors-down

State: fixed.

**Found by** a model that read the mirrors' code.

**How it shows.** Mirror 1 has moved, and mirror 2 is down, so the other two pledge. Mirror 0 restarts with the URL from before the move. The stripe then stays down even when mirror 2 is back.

**Cause.** A new process [takes word of a pledge](../pledges.md) only from the address in its URL, and mirror 1 is not there. Mirror 1 shuns mirror 2 until mirror 0 releases it.

**Fix.** That proof stands in for the third mirror's word. So once the third has answered, the holder is heard on any connection, as in a start with no pledge.

**Test.** `Pledged.StaleUrlKeepsPledgedMirrorsDown`.

**Cost.** None.

# moved-mirror-delays-pledge

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** One mirror was moved while the other two ran on, and later it died. They pledged after 30 s, not 0.2 s. If one of them restarted in that time, the stripe stayed down until the dead one was back.

**Cause.** A mirror calls only the addresses in its own URL. A refusal at the old address says nothing about the mirror that has moved, so it waited as for a silent machine.

**Fix.** While a mirror that has moved is absent, a `Probe` calls the address that it last gave, and a refusal there counts. Nothing is sent or heard on those connections. So only the moment of a pledge changes, and safety never rested on that: a mirror that is told to stop pledges at once.

**What else was weighed.** `Links` could call the new address. But a start that uses a pledge must reach its holder at the address that the operator gave, and a mirror's own spelling of its address may not work from elsewhere. For the first reason, a mirror that restarts with an old URL still cannot use a holder that has moved: `Pledged.StaleUrlKeepsPledgedMirrorsDown` requires that.

**Test.** `Pledged.MovedMirrorDelaysPledge`. `Pledged.AMovedMirrorsShortSilenceBindsNobody` shows that a cut still binds nobody.

**Cost.** A call every 60 ms until the pledge is made.

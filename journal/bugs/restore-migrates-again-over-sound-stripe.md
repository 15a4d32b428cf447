# restore-migrates-again-over-sound-stripe

State: fixed.

Found by a model that followed the operator's recipes.

**How it showed.** Two machines served a region that 0.1.0 had made, long since upgraded. Stripe 0's disk was lost, and replaced by a copy of the other's file, as the manual says. The restore erased the bytes of all six domains of the sound stripe, and called them recovered.

**Cause.** That file still had stripe 0 as 0.1.0 made it, with an empty catalogue. So the restore migrated again before it salvaged, and the migration set space aside for offers at the start of every stripe, which seemed free.

**Fix.** A restore's migration only converts lines. The restore already arranges the space itself, once it has found the domains, and keeps a sound stripe's where it is, with its redo areas. The same mistake rewrote a sound stripe's heads and deliveries
for the domains that the old catalogue did know, so those that have a copy of their extent are now left alone.

**Test.** `LostFirstStripe.RestoreMigratesAgainOverSoundStripe`, which fails without the fix. Our first try passed without it too, since the saved regions were too small to have offers. The finder's script, with the real 0.1.0, passes.

**What is left.** Stripes that were never upgraded do not say where their domains lie, so those go with stripe 0. The restore now says so.

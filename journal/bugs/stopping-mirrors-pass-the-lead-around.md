# stopping-mirrors-pass-the-lead-around

State: fixed. It lost nothing.

Found by a model that followed the manual as a newcomer.

**How it showed.** Three servers that were stopped together handed their leads to each other in circles, and logged each time, until their 2 s for leaving had run out. With two of three stopped, the lead could go to the other one that was stopping first.

**Cause.** A follower that had been told to stop still reported that it was fit to lead.

**Fix.** It no longer does. With four stripes, three stops of all three servers took 2.1 s and 93 to 129 hand-overs before, and 0.09 to 0.13 s and at most 2 after.

**Test.** `Scenario.TheLeadIsNotHandedToAMirrorThatIsStoppingToo`, which counted 11 new terms without the fix, and demands one.

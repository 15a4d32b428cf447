# dropped-rows-once-not-erased

State: a lead that did not come back. It is untraced.

**Who found it.** A model that recorded a whole pipeline on three stripes, with seed 73319 at a load of 125. It found 189 dropped rows still in the servers' files. That record was not kept.

**What we tried.** We ran release 0.5.0 with that seed and layout once, and six more runs by path, through one server, on stripes and through a relay, at loads of 70 to 320. Each searches the files for every dropped row at its end, and none found one.

**A guess.** A dead truncator's rows are erased by whoever sweeps its life, as a chore. The recorder's last peer stays for 2 s for that, and the servers then get 4 s to write their pages. Both are fixed times, which a starved machine can miss. We did not show that.

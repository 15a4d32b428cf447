# torn-slot-of-unnoticed-death-blocks-reclaim

State: open.

Found by the swarm, on a fresh seed: `leaders/9060/4/1000`.

**How it showed.** A peer was killed while it wrote its slot, and was still unrevoked 350 ms later. We infer that it had asked for a grace. Twelve grants after its death a holder died, and that domain stayed locked for over 250 ms.

**Cause.** A torn slot may hide any claim, so under a free record it counts as inside until its life is revoked (I2). A holder that came through the splitter leaves the record free, so no repair can begin.

**What was tried.** Nothing was built. Damage can make the slot of a live holder look just the same, so a repairer cannot pass it. By reading, the dead holder's slot would have to prove that it had won that epoch, and it shows only that it claimed it.

**Test.** `LateReclaim.TornSlotOfUnnoticedDeathBlocksReclaim` is an expected failure.

**Two more finds of those fresh seeds** are [swarms-steward-leaves-before-its-first-pass](swarms-steward-leaves-before-its-first-pass.md) and [swarm-tries-before-an-owed-release-is-retried](swarm-tries-before-an-owed-release-is-retried.md).

# Limits and leads of hosts, jobs, peeks and backups

| Limit or lead | Outcome |
|---|---|
| On `direct`, a paused repairer must lose either its lease or promise 4 | Wrong, [where a neighbour runs](bugs/short-pause-kills-long-lease-leader.md). With none, [the domain waits](bugs/direct-paused-repairer-holds-domain.md) |
| No backup beside restless leaders | [Fixed](bugs/leader-blocks-every-backup.md), but for `--no-locks` |
| A peek's function runs under the lock | [Only past 16 copies or 256 KiB](bugs/killed-peeker-dirties-domain.md) |
| A killed joiner leaves a segment | [Fixed already](bugs/killed-joiner-leaks-segment.md) |
| A page that cannot be populated is called `no_space` | For reads, [fixed already](faults-in-a-mapping.md#reading). By the code, a write to a page that the disk cannot read is still called so. It fails before any store, so only the name is wrong. Not shown |
| Joins and closes wait for a frozen state folder | [Shown, and open](bugs/frozen-state-folder-blocks-joins.md) |

## A copied id names another region's jobs

Whoever may read one region and write another can give the second the first's id. A peer of the second then ends a job of the first, if its user may signal it. This is from the code, and the manual says so.

Everything in a region can be copied, so the mark would have to rest on something outside it. A served region has nothing of the kind that its clients know. By path there is the inode, but a restored backup has another and must end the
jobs of the region that it replaces. Nothing in the file tells that backup from a forgery. So it stays: keep a region's mode to those who may stop its jobs.

## Clones that share a boot id

A try of `run` believes a sighting's time if it has the same boot id and time namespace. Two clones of one running machine have both, and clocks that may differ. So a holder's silence could be overrated by that difference, and it be revoked
within its lease. It must still have been silent at both tries and for a second more, and promises 1 to 3 do not rest on it. This is from the code: one machine cannot show it, since its time namespaces differ.

Adding the host's name would make a stranger of every new container, whose tries then add only a second each. Comparing the date would help only once the clones had set their clocks. Neither was built.

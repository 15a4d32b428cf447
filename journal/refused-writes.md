# Refused writes

Peers that open a file by path do not sync it. They learn of a refused page by asking the kernel, and of a lost cache by asking sysfs. On an overlay, and with no `/sys`, neither question had an answer, and no answer passed for good news.
`src/fabric/file/write_backs.hpp` now has all of the first question. In each table below, only what is marked as kept was built.

## On an overlay

| Option | Verdict |
|---|---|
| `fdatasync` at each look | It writes every dirty page four times a second, and makes a lock's holder wait for that |
| Open the file beneath | A container cannot reach it |
| `msync` of a page past the end | Kept. A mapping belongs to the file beneath, and the range has nothing to write. It may still wait for the journal, so a thread of its own asks |

The state folder's thread was not used, since that disk may be frozen. A count in the file lets one peer's question stand for all, and the others read the answer in the stamp.

## With no count of errors

The kernel tells a descriptor of each refusal since it was opened. So nothing is missed while each peer is followed by one that was already there when it last asked. Being alone at the join is the obvious test for a gap,
and it is wrong: the other peer may be paused, and be killed before it asks. So each joiner takes a ticket, and a peer that is informed publishes the last ticket from before its latest question. A joiner that nobody informs within
two seconds, or that is alone, dirties every cached page with `MADV_POPULATE_WRITE`. That stores nothing, so others may go on writing. The time decides only when the work starts: no file is declared closed before it is done.

| Other option | Why not |
|---|---|
| Refuse a file that was not closed | Every killed container would need an operator |
| Read and write each page, as a restore does | It would undo other peers' stores, and reads what is not cached |
| Do it all before the join returns | The first lock after a crash would wait for gigabytes |

With 256 MiB cached and the last peer killed, one whole `fablock append` took these times, in two runs each. The disks were loop devices in memory, and the machine was busy.

| File system | Before | With the rewriting |
|---|---|---|
| ext4 with no `/sys` | 32 and 44 ms | 469 and 475 ms |
| btrfs | 36 and 32 ms | 827 and 723 ms |

**What cannot be fixed.** In run A the last peer is killed just before it stores to a page. In run B it stores and is killed, the disk refuses the page, another program takes the error, and the kernel drops the page.
With no count of errors, the kernel then holds nothing of B, and the marks count writes without saying where they went. A must need no operator, so B passes. A row's checksum still shows the damage when it is read.

## With no sysfs

| How to tell that a disk was mounted again | Verdict |
|---|---|
| The mount's unique id | Each container has its own, so every killed container would need a restore |
| The same, within one mount namespace | It does not help containers, which are what lacks `/sys` |
| Something that lives only in the kernel's inode, such as a write hint | It also goes when an idle file leaves the cache |
| The folders in `/proc/fs` | Their numbers are used again at once |
| ext4's count of mounts, by `EXT4_IOC_GET_TUNE_SB_PARAM` | Kept. It needs no privilege, and Linux 6.18 |

Where none of these answers, a new container after a kill and a new container after a kill and a lost cache see the same things: a new mount, a file that is not closed, and counts that agree with every mark. The first must go on.

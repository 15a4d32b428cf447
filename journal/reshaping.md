# A restore into another shape

A region that is opened by path, or was made before format 6, has no [quotas](quotas.md). [An earlier design](not-landed/resizing.md) says what must stay when such a table is copied, and why the copy is taken from a restore over an overlay.
Its code was lost, and this is a second build of it. It differs in how the new region gets into service.

| Option | For | Against |
|---|---|---|
| Restore the source in place, and copy that | The least code | It changes the source, so a refused shape has already made every domain dirty |
| Copy the overlay, and then give the new file the notes, stamps and marks of a restored one. This was the earlier design | One margin of epochs | A second way to write each of them, and a second look at the notes in case another restore came meanwhile |
| **Copy the overlay into a backup, and restore that as any other** | No rule about notes, marks, slots or offices is written twice. The second restore reads every row, and so checks the copy | Epochs and positions rise twice, of over a thousand times that they can. The rows are read once more |

The second restore is given the first one's floor as `--above`, so it never has to ask the operator. A device cannot be restored in place, so there it runs while the device is still being formatted.

A shape that is too small is found before any row is copied. For a file the draft is deleted, and a size that was left out is doubled. For a device the table's lines are first moved into memory, so that `--force` destroys nothing in vain.

What is not carried over is the counts of refused rows and of timeouts, which only `fablock metrics` shows. Nothing stops the old region from being used again. That is as for any restored copy, and the manual says so.

## Speed

These are three runs on a backup with 1 GB of cached rows, on ext4, with the quick build and a load near 80. The new region has 24 stripes and the layout for servers.

| Seconds | 1 | 2 | 3 | Memory |
|---|---:|---:|---:|---:|
| `cp` and a sync | 1.04 | 0.99 | 0.94 | |
| A restore in place | 0.53 | 0.56 | 0.56 | |
| `--to`, storing through the mapping | 7.31 | 11.14 | 7.23 | 1,008 MiB |
| `--to`, storing by system calls | 2.53 | 2.42 | 2.75 | 40 MiB |

That is about half the speed of the earlier design, which had no second restore. A device was tried only in the QEMU guests of `tests/hardware`, and no test kills the command in the middle.

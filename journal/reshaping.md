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


# rm-leaves-killed-writers-bytes

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A writer was killed inside a large row, and a later one appended a small row and marked the domain clean. `rm` left the rest of the large row in the file.

**Cause.** A removal erased up to the tail and over any intact headers after it, or everything if the domain was dirty at the time.

**Fix.** It also erases the whole extent if a hold was ever cut short, which the log of cuts shows, or if the line after the last row is not blank, which catches a draft that a live writer dropped. A dropped draft that has a blank line just there is still missed. Always erasing everything would mend that, but a device has no holes to skip, and removing its unused columns would write the whole pool.

**Test.** `FalseSuccess.RmLeavesKilledWritersBytes`.

**Cost.** Two more reads for each removal. On a device, removing a column that has seen a crash or a restore writes all of it.

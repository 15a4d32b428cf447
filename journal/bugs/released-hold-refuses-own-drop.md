# released-hold-refuses-own-drop

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A snapshot was released while another process had the dataset's lock for over a second. The holder's next `drop_before` gave `busy`.

**Cause.** The release had stopped waiting, and the drop got the lock before the task that clears the line.

**Fix.** A peer notes its own releases, and its drops pass over those lines.

**Test.** `RetainedDataset.ReleasedHoldRefusesOwnDrop`.

**Cost.** Other peers see the hold until the line is cleared. The release can still block an event loop for that second.

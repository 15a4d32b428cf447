# refused-batch-packs-and-drops

State: no change to the code.

**Who found it.** A model that tested the clients at the brief's size and at the stated limits.

**How it showed.** A batch was refused as too large for its dataset, and the dataset's first row still moved on, in 5 of 80 refusals.

**Cause.** Any write first packs a log that is nearly full. That is a commit of its own, of rows that were confirmed earlier, and the limit of bytes then applies to them.

**Fix.** The manual says so. The dataset still keeps all that its limit asks for, and the refused rows count for nothing.

**Test.** None.

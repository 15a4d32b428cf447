# append-under-guard-refused-behind-others-joint-row

State: the price of a fix, with an upgrade step.

Found by a model that tried to break the fixes of fences and trunks.

**How it showed.** An append under a guard gave `busy` while another thread's `submit_all` waited for that column. In the release it passed that row.

**Cause.** Passing was the bug [bound-append-passes-earlier-submission](bound-append-passes-earlier-submission.md), and waiting without end could deadlock.

**What is left.** Such a program submits the row instead.

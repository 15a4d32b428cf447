# Format 6

Short frames and [dense passes](dense-passes.md) store what a program of format 5 would misread. The number came first, so that the work on them could go on side by side. It took what [format 5](format-5.md) did: the header, the label and the wire's number rise together, and the step that writes missing deeds moves to the last version.

| Decision | Why |
|---|---|
| The fingerprint has a number for the draft, `kDraft` | Only the last commit of a version is released. Its drafts must refuse each other's regions, although no constant of the layout differs |
| New forms stand beside the old, and each says which it is | A cell, a journal, a parcel's verdicts and a column of format 5 are all valid as they are. So the migration rewrites none of them, and its time does not grow with the region |

The tests of migration have what 0.5.0 wrote: two regions, a backup, the files of killed servers and mirrors, and the office of a dead steward.

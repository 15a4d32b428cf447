# Erasing dropped rows, and still settling their tokens

## The problem

Truncated and deleted rows stayed in the file, and repeating "append 8 MB, truncate" filled the file system. But `settle` read the
header of the dropped row, and an exactly-once retry rests on it even when a consumer truncates at once.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Wipe the contents and keep the headers | No page is ever freed, and a truncation must read all that it drops |
| Write a summary of epochs over the dropped rows | Frequent small truncations pin every page |
| A marker frame after each crash, chained, which erasure spares | Answers for exactly as long as before, but every reader must skip it, and a crash would move positions |
| **A log of the last three holds that were cut short** | Chosen. It fits in the head's line, and an append after a clean grant does not touch it |

Only a hold that was cut short can leave a token that did not commit. The dirty notice cannot tell of that, since by default it stands for ever, and each append would then push out a cut. So
a repair sets a bit of its own in the cargo.

The trade: a token used to last until its place in the ring was overwritten, however many crashes came between. Now it lasts through any number of laps, but if its
row has been dropped, only until three more holders of that column have died.

## Deleting

Erasing before the deletion would leave a live domain half empty after a crash. So the entry is first marked as deleted and erasing, and whoever recovers the catalogue finishes the job. The erasure
runs under the catalogue's lock, since the extent must not be handed out meanwhile.

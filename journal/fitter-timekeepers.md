# Fitter timekeepers

## The problem

The first peer to find the job vacant kept it for life. Testers stopped expiry with one that had lost a stripe, and locked a column for ten minutes with one that was paused.
Workers that took turns on different hosts also kept the region's clock from moving.

## Who has the job

These were weighed by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Resign after a stripe's silence | If the stripe is out for everybody, the healthy stripes lose their timekeeper too |
| A peer with a long lease never takes the job | Rows would not expire while only such peers run |
| A timekeeper for each stripe | The clock has one writer, and a mark must not be later than the saved clock |
| **The timekeeper shows a handicap, and a fitter peer bids** | The job moves only if somebody better is there. A timekeeper with no handicap writes nothing |

A peer bids only after it has run for 600 ms, so brief programs do not pass the job around. In the simulator the handover is done within 3 s of the fitter peer's joining.

## The clock between hosts

A successor may count from when it first read the last write of the clock. Every mark was taken at or before that write, so no row can seem older than it is.

Our first idea was a clock of its own for each standby, which would run from its very first read. That is unsafe: the timekeeper's clock may have fallen behind it, and the jump
at the takeover would then age the newest rows.

# lost-replies-stall-stripe

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A leading mirror's replies stopped reaching its peers, while their requests still arrived. The failover took many seconds.

**Cause.** The leader took each request, and each entry that it proposed, for a sign that peers could use it. Heartbeats go on until 64 are unanswered.

**Fix.** A run already says which writes' answers its client has had. It now counts only if that has grown, or covers them all, and for ordinary runs only within 100 ms of the last reply, since an idle connection's first request proves nothing.
Having clients hold back while a reply is overdue would have left those first requests, and old clients. My first rule counted only growth, and deposed a leader whose one peer only reads. An existing scenario caught that.

**Test.** `Strain.LostRepliesStallStripe`, in simulated time. It replaces a test that judged 1.2 s on the real clock, and that passed with the fix. Without that bound it would show nothing.

**A second cause.** With 16 lightly loaded peers, rows still waited 1 to 1.9 s. The leader counted every relaxed run, since a client was thought to send only a few ahead. That holds for polls, but each new row is a run of its own.
So a link now sends no relaxed run while an answer is overdue. These are the longest waits of eight simulated senders, in ms:

| Between one sender's rows | 2 | 10 | 30 | 60 | 160 |
|---|---|---|---|---|---|
| Before | 338 | 340 | 1,500 | 1,200 | 2,720 |
| After | 306 | 310 | 330 | 300 | 320 |

My first test had a row every 10 ms, and so missed this cause.

**A third.** The deposed mirror took the lead back 2 s later, and rows waited again, for about 800 ms. It asks to lead once a client has called it, and the failover's own calls counted. Now only calls from 2 s later do.

**Test of both.** `LightLoad.LostRepliesStallStripe`.

**Cost.** A preferred mirror that has handed over for this reason stays a follower until a client next calls it. With no secret, such a call counts even if its answer is lost, so a new client can still bring one more failover.
Each sender's first row after the fault still counts, so many senders that are nearly idle can delay the failover.

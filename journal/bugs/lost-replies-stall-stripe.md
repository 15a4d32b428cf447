# lost-replies-stall-stripe

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A leading mirror's replies stopped reaching its peers, while their requests still arrived. The failover took many seconds.

**Cause.** The leader took each request, and each entry that it proposed, for a sign that peers could use it. Heartbeats go on until 64 are unanswered.

**Fix.** A run already says which writes' answers its client has had. It now counts only if that has grown, or covers them all, and for ordinary runs only within 100 ms of the last reply, since an idle connection's first request proves nothing.
Having clients hold back while a reply is overdue would have left those first requests, and old clients. My first rule counted only growth, and deposed a leader whose one peer only reads. An existing scenario caught that.

**Test.** `Strain.LostRepliesStallStripe`, in simulated time. It replaces a test that judged 1.2 s on the real clock, and that passed with the fix. Without that bound it would show nothing.

**Cost.** None measured.

# dead-borrowers-seat-gets-two-turns

State: fixed.

Found by the fault search, in `swarm/stewards/5/3/1000` at 16:00 of stage 3.

**How it showed.** A waiter was passed four times among three peers, which breaks promise 5.

**Cause.** A repair of a lent record began its round at the borrower's seat, which had not had its turn. But the borrower had entered and died, and so its seat's next life got a second turn.

**Fix.** The round begins at the cursor if the repair has found that the holder died inside. A borrower that died in a harmless hold, and a torn record, still take the old way.

**Test.** The search, through the removal "loans: a dead borrower's seat gets a second turn".

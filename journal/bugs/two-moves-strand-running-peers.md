# two-moves-strand-running-peers

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** Both followers were moved by the manual's recipe while a peer ran, and then the leader died. The stripe served on, but that peer was revoked and never got in again. The release has it too.

**Cause.** A client dialled only its URL's addresses and the last leader. It learnt of a move only from a redirect, which needs a mirror that it knows.

**Fix.** A leader answers a greeting with its mirrors' addresses, and a peer greets it twice a second (`StripeNews`). A welcome from one of those counts only if it names the region, as after a redirect.
The welcome itself would not have done, since a connection outlasts the moves. A client whose URL has none of those addresses ignores them: it goes through a proxy, or knows the machines by other names.

**Test.** `test_two_moves_strand_running_peers`.

**Cost.** Two small requests a second from each peer to each stripe. A reader with no seat does not beat, so it still needs one address that works.

# two-moves-strand-running-peers

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** Both followers were moved by the manual's recipe while a peer ran, and then the leader died. The stripe served on, but that peer was revoked and never got in again. The release has it too.

**Cause.** A client dialled only its URL's addresses and the last leader. It learnt of a move only from a redirect, which needs a mirror that it knows.

**Fix.** A mirror's welcome names the three addresses, and after a move the leader redirects its clients, so that each gets a new welcome. A server at such an address counts only if it names the region, as after a redirect.
A client whose URL has none of them ignores them: it goes through a proxy, or knows the machines by other names.

My first version had each peer ask twice a second. The reported script, on an empty region, made both moves in 0.14 s and still failed.

**Test.** `test_two_moves_strand_running_peers`.

**Cost.** Every client connects again once after a move.

# first-takeover-needs-every-stripe

State: fixed.

Found by a model that traced failovers on separate machines, by a connection to the wrong stripe.

**How it showed.** A planned hand-over had a gap of about 40 ms. While another stripe is out, the takeover fails.

**Cause.** A steward that stood by had opened the region before any peer, so its pool still meant to announce the region's first use. It did that at its first takeover, on every stripe in turn.

**Fix.** An office's seat announces nothing, since a steward comes only after a peer. It was carried over from [the work that did not land](../not-landed/README.md).

**Test.** `ServedOfficeSeat.NeedsNoOtherStripeThoughItsStewardOpenedTheRegionBeforeAnyPeer`.

**Cost.** None.

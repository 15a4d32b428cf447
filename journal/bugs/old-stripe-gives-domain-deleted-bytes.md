# old-stripe-gives-domain-deleted-bytes

State: fixed.

Found by a model that tried the known issues on the released programs.

**How it showed.** A stripe went back to before a domain had grown into a deleted one's space. The restore gave it the deleted domain's bytes.

**Cause.** Any bytes in the grown extent were taken for the grown domain's.

**Fix.** They do not count if a deleted domain's own lines still name that extent. If the domain must go there all the same, it starts blank.

**Test.** `DeletedBytes.OldStripeGivesDomainDeletedBytes`.

**Cost.** None.

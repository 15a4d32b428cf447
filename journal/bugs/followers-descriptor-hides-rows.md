# followers-descriptor-hides-rows

State: fixed.

**Who found it.** A model that went by public bug reports on other systems.

**How it showed.** In Python, one name of a follower failed while others had rows. Its descriptor did not tell of those rows.

**Cause.** The module kept them in a list of its own.

**Fix.** That list is gone. The follower itself gives the module one error at a time, and takes back what a signal kept from the caller.

**Test.** `test_followers_descriptor_hides_rows`.

**Cost.** None was measured.

# refused-write-leaves-half-a-change-clean

State: fixed. It came with [the new fence](../fences.md), and was never released.

**Who found it.** A tester, a model, from a record of calls under faults.

**How it showed.** Between two writes under a sound guard, another guard of the process was revoked. The second write was refused, the caller returned, and the next owner found half of the change with no notice.

**Fix.** Any change that the fence refuses marks its guards dirty, in the one function that they all call.

**Test.** `test_refused_write_leaves_its_domain_dirty`.

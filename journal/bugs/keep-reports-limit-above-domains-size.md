# keep-reports-limit-above-domains-size

State: no change to the code.

**Who found it.** A model that checked the manual against the programs.

**How it showed.** `retention()` gave 10 GiB for a column of 8 MiB.

**Cause.** It gives the limits as they were set. The one in force is the lesser of that and the domain's size.

**Fix.** The manual says so. A very large limit is the released way to ask for a ring that uses its whole domain, and it counts again after a growth. Refusing it, or giving back another number, would break programs that set a limit or copy one.

**Test.** `tests/python/test_retention.py` has such a limit.

# restarted-steward-serves-another-region

State: fixed.

**Found by** a model that followed up other testers' leads.

**How it showed.** Two mirrors had moved, and another region had their old addresses. The third's steward was restarted, opened that region, and fought its steward for the office.

**Cause.** A steward was given the URL of its server's own start, and believed two of its three addresses.

**Fix.** A mirror's steward now asks that mirror for its region's id, and works only in that region. After any failure to open, it follows the mirrors' moves as `status` does, and tries the new URL.

**Test.** `test_restarted_steward_serves_another_region` in `tests/bugs/test_old_addresses.py`.

**Cost.** One more request at each opening.

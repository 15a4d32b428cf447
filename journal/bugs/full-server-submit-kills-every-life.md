# full-server-submit-kills-every-life

State: fixed.

Found by a model that tested the core.

**How it showed.** One submit through a server whose disk was nearly full never ended. Each try ended the peer's life, tens of times a second, so it could keep no lock.

**Cause.** The row and its commit travel together, so the refusal leaves the commit in doubt and ends the life. The next life found the row missing and queued it again, having forgotten why.

**Fix.** Rows in doubt keep `no_space`, and end with it once they are known not to have landed. Those of a serving hold are tried once more by themselves, since the page may have been another column's.

The first version then failed once in a loaded run of the suite: the submission ended `unknown`. By reading, the look that settles it had itself been told `no_space`, by the life that the refusal had
just ended, and took that for a lasting error. It now asks again.

**Test.** `test_full_server_submit_kills_every_life` in `tests/bugs/test_full_server.py`.

**Cost.** Each refused commit still ends one life, as an `append`'s does. Avoiding that would take a round trip between the rows and the commit.

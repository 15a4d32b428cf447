# Tidying at the end of the round

Nothing here changes behaviour.

## Files of one job

| File | Lines | What was done |
|---|---|---|
| `fabric/locate.cpp` | 505 | Six files in `fabric/locate/`: opening, formatting, a backup's draft, restore marks, restoring in place, and a server's takeover. `locate.hpp` is still their one header, since 50 files include it |
| `fabric/word/stripe_link.cpp` | 483 | The search for a server, the move to it and hanging up are in `stripe_link_server.cpp` |
| `fabric/direct/direct_pool.cpp` | 462 | The thread that serves other hosts' requests is in `direct_fencer.cpp` |
| `capacity/backup.cpp` | 499 | Left whole. It is one class, and one argument for why a copy is of one moment |
| `lock/lock_table.cpp`, `steward/steward.cpp` | 460, 456 | Not read, since others were changing those folders |

A count of the lines on each side of the difference showed that the code only moved. **A near miss:** the fencer's file was first called `fencer.cpp`. The removal tests choose their files by the pattern `direct*`, so that name would have taken it out of them with no test failing.

## Repeats

`duplicates` listed 131 pairs, of which 62 were not marked as boilerplate. These tests now share their steps. Each asserts what it did, with the same seeds, sizes and times.

| Tests | What they share |
|---|---|
| Four of `ContendedTruncation` | A truncation before a holder that stays |
| `grow_test.cpp`, `grow_ahead_test.cpp` | `wrapped_rows.hpp` |
| Two of `LostStripe`, two of `LostStripes` | The cut-off waiter, and the region with every seat taken |
| Two of `Rules` | A restart with an empty disk |
| Two of `RetentionsLeftovers` | The loop over a drop's steps. The number of rows is now in a trace, not in the message |
| `late_test.cpp`, `strain_test.cpp` of the steward | `standing_by.hpp` |
| Three files of the C interface | `c_calls.hpp`. With no macro of their own they are now compiled together with their neighbours |
| Four modules of `tests/arrow` | The fixture `table`. Each keeps its shape |
| `test_asyncio.py`, `test_asyncio_fences.py` | `tasks.py`, and two helpers within the second |
| `test_blocked_backups.py`, `test_damaged_backups.py` | `kill_among_transactions` |
| `test_killed_restores.py`, `test_older_records.py` | `die_before_a_commit` |
| `test_job_proofs.py`, `test_orphaned_work.py` | `held_up`. Its message now says "the job's work" for both |
| `test_return_to_service.py`, `test_stuck_programs.py`, `test_tokens.py` | A set-up within each |
| `examples.compactor`, `examples.dictionary` | One CMake function |

The test of a command that `fablock cluster` runs too early was renamed to `test_command_runs_before_mirrors_have_a_leader`, as was its entry among the bugs.

**What still repeats, and why.** Most pairs are alike only in shape: lists of constants, `using` lines, fields, a command's options, and short tests with different numbers. Three are the overrides that one interface demands of two classes. Some are fixtures or set-ups of a few lines that differ in a size or a step. The audit's walk over a sparse file repeats the tests' own, and the audit is meant to share nothing with them.

## Dead code

Three searches were made: the symbols that no object of the library, server or command uses, checked against the text of the bindings, tests and benchmarks; names that occur once; and fields that are never read. They miss an inline function whose name something else shares.

They found four functions, which are deleted: `hand_pins`, `unframe`, `Candidate::is_in` and `ThreadedLoop::own_context`. No constant, option or header was unused.

**Wrong guess:** that `src/offer` and `MailboxMap` were left over from offers. The migration reads the old mailboxes with them, and a released program's tokens must still settle. Only tests call `token_of_offer`, to make such tokens. It stays beside the function that decodes them.

A search of the comments for earlier releases found only the old wire, stored data, and the locks that keep old programs *out*.

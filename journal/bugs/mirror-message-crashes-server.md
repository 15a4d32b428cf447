# mirror-message-crashes-server

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** An admitted client posed as a mirror and invited the leader to take over in its own term. The process aborted, with all its
stripes.

**Cause.** Three checks threw `std::logic_error`, which nothing caught. A malformed entry would also have been logged, and only failed when it was
applied.

**Fix.** A claim that no leader can make closes its connection. `vetting.cpp` checks positions, commands, addresses and a copy's state before Raft or
the store sees them. If Raft still finds a rule broken, that stripe's mirror stops and says why, and the process goes on.

**Test.** `Rules.MirrorMessageCrashesServer`, `Rules.AnEntryThatCannotBeAppliedIsNotLogged` and the seeded nonsense of
`MirrorMessages.NoneEndsTheProcess`, in `tests/mirror/rules_test.cpp`.

**Cost.** A follower parses each entry twice. That was not measured. Whoever may be a mirror can still write well-formed lies.

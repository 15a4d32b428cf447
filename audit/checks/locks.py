"""Ownership, epochs and the dirty notice."""

from itertools import pairwise

from audit.checks.verdict import HighWater, Verdict
from audit.record import Call, History, by_domain

NEEDS_ACCESS = ("read", "write", "check", "rows", "truncate")


def granted_epochs(history: History) -> list[tuple[str, int, Call]]:
    return [(call["domain"], call["epoch"], call) for call in history.calls("lock") if call.ok] + [
        (call["domains"][0], call["epoch"], call)
        for call in history.calls("append")
        if call.ok and call["outcome"] == "committed" and "abandoned" not in call
    ]  # Those have lock calls.


def one_owner(history: History, verdict: Verdict) -> None:
    epochs = HighWater(granted_epochs(history))
    for domain, grants in history.grants().items():
        for earlier, later in pairwise(grants):
            verdict.require(earlier["epoch"] != later["epoch"], "one epoch was granted twice", earlier, later)
        for grant in grants:
            for call in grant.under:
                if call.ok and (newest := epochs.before(domain, call)) and call["op"] in NEEDS_ACCESS:
                    verdict.require(
                        newest[0] <= grant["epoch"],
                        "a guard worked after the next grant",
                        grant,
                        call,
                        newest[1],
                    )
    for sprint in history.calls("sprint"):
        verdict.require(not sprint.get("clashes"), "an owner met another's epoch in its section", sprint)


def may_share(history: History, call: Call) -> bool:
    """Whether another call's grant may commit it. A `submit_all` needs one server's steward for that."""
    may_be_joint = "queued" in call and history.has_servers() and history.share_a_stripe(call["domains"])
    is_queued = call["op"] == "append" and (len(call["domains"]) == 1 or may_be_joint)
    return is_queued and not {"abandoned", "doomed"} & call.keys()


def epochs_rise(history: History, verdict: Verdict) -> None:
    """Between machines the replay of the ledgers shows it. This covers names that were deleted, too.

    A visit or a steward commits many queued rows in one epoch. No other two calls may share one.
    """
    granted = granted_epochs(history)
    every = HighWater(granted)
    exclusive = HighWater(each for each in granted if not may_share(history, each[2]))
    for domain, epoch, call in granted:
        if newest := every.before(domain, call):
            unshared = exclusive.before(domain, call) if may_share(history, call) else newest
            rose = epoch >= newest[0] and (not unshared or epoch > unshared[0])
            verdict.require(rose, "a later call got no higher epoch", newest[1], call)


def unlock_of(grant: Call) -> Call | None:
    return next((call for call in grant.under if call["op"] == "unlock"), None)


def ended_dirty(grant: Call) -> bool:
    """An unlock that failed or was cut short may have landed, unless the guard was known to be dead."""
    unlock = unlock_of(grant)
    return (
        unlock is None
        or unlock["dirty"]
        or any(call["result"] == "revoked" for call in grant.under if call["n"] < unlock["n"])
    )


def successions(history: History) -> list[tuple[Call, Call]]:
    """Each owner and the next in the record. Owners that are not in the record never mark a domain clean."""
    return [
        pair
        for domain, grants in history.grants().items()
        if not domain.startswith("scratch/")
        for pair in pairwise(grants)
    ]


def dirty_is_told(history: History, verdict: Verdict) -> None:
    for earlier, later in successions(history):
        if ended_dirty(earlier):
            verdict.require(
                later["dirty"], "the next owner was not told", earlier, *earlier.under[-1:], later
            )


def clean_is_told(history: History, verdict: Verdict) -> None:
    """A false alarm comes from a repair, and a repair takes an epoch."""
    for earlier, later in successions(history):
        unlock = unlock_of(earlier)
        if (
            unlock is not None
            and unlock.ok
            and not unlock["dirty"]
            and later["epoch"] == earlier["epoch"] + 1
        ):
            verdict.require(not later["dirty"], "a domain left clean was dirty", earlier, unlock, later)


def dead_guards_stay_dead(history: History, verdict: Verdict) -> None:
    for grant in history.calls("lock"):
        death = next((call for call in grant.under if call["result"] == "revoked"), None)
        for call in grant.under:
            if call["op"] == "unlock_again":
                verdict.require(call["result"] in ("not_held", "lost"), "a second unlock did something", call)
            elif death and call["start"] > death["end"] and call["op"] not in ("notice", "listen"):
                verdict.require(
                    call["result"] in ("revoked", "lost", "unseen"), "a guard revived", death, call
                )


def losses_are_told(history: History, verdict: Verdict) -> None:
    """A holder that makes no call hears of its loss, and once. "dead-guards" rejects a false alarm."""
    for grant in history.calls("lock"):
        notices = [call for call in grant.under if call["op"] == "notice"]
        if notices:
            verdict.require(len(notices) == 1, "it was told twice", *notices)
        if any(call["result"] == "revoked" for call in grant.under):
            for wait in (call for call in grant.under if call["op"] == "listen" and call.ok):
                verdict.require(wait["heard"], "the lock was lost, and no notice came", grant, wait)


def calls_after_revocation(history: History) -> list[tuple[Call, Call]]:
    """Each operator's revocation, with the calls after it on guards that its victims had before it."""
    return [
        (revocation, call)
        for revocation in history.calls("revoke")
        if revocation.ok
        for client in history.clients
        if [client.host, client.pid] in revocation["peers"] and client.machine == revocation.client.machine
        for grant in client.calls.values()
        if grant.under and grant["end"] < revocation["start"]
        for call in grant.under
        if call["start"] > revocation["end"] and call["op"] in NEEDS_ACCESS
    ]


def revocation_is_complete(history: History, verdict: Verdict) -> None:
    """This holds whether or not anybody has taken the domain since."""
    for revocation, call in calls_after_revocation(history):
        verdict.require(not call.ok, "a guard worked after its revocation was complete", revocation, call)


def status_shows_the_holder(history: History, verdict: Verdict) -> None:
    """The guard was checked after the look, so it was held throughout."""
    for look in history.calls("waiters"):
        if look.ok and look["peers"]:
            grant, process = look.client.calls[look["guard"]], [look.client.host, look.client.pid]
            shown = look["holders"] == [[grant["epoch"], *process]] and process in look["peers"]
            verdict.require(shown, "it shows another holder, epoch or list of peers", grant, look)


def deletion_is_final(history: History, verdict: Verdict) -> None:
    removals = by_domain([call for call in history.calls("remove") if call.ok])
    began = HighWater((domain, call["start"], call) for domain in removals for call in removals[domain])
    for lock in history.calls("lock"):
        if "handle" not in lock:
            continue
        opened = lock.client.calls[lock["handle"]]
        for call in [lock, *(call for call in lock.under if call["op"] in NEEDS_ACCESS)]:
            removal = began.before(lock["domain"], call)
            if removal and removal[0] > opened["end"]:
                verdict.require(not call.ok, "a deleted domain was used", opened, removal[1], call)


def lives_are_not_shared(history: History, verdict: Verdict) -> None:
    firsts: dict[tuple[int, ...], Call] = {}
    for life in history.calls("life"):
        if life.ok:
            first = firsts.setdefault(tuple(life["identity"]), life)
            verdict.require(first.client is life.client, "two processes had one life", first, life)


def children_inherit_nothing(history: History, verdict: Verdict) -> None:
    """If the child had written or unlocked, the parent's section would break the other promises."""
    for fork in history.calls("fork"):
        if fork.ok:
            verdict.require(fork["status"] == 0, "a call in the child did not fail with forked", fork)

"""One call under one fault, in a region of its own, and the promises that it must keep."""
from call_table.row import NEAR
from known import promised
from peers import Peer
from servers import Relay, Server, url_of

CALLERS = {"python": ("python_caller", "PythonCaller"), "asyncio": ("python_caller", "AsyncioCaller"),
           "c": ("c_caller", "CCaller")}
# These do not say that nothing was done. CancelledError is asyncio's.
IN_DOUBT = "UnknownOutcome", "Unavailable", "Pending", "CancelledError"


class Cell:
    def __init__(self, scene, language, row, patience):
        self.scene, self.language, self.row, self.patience = scene, language, row, patience

    def open(self, *, stripes=0, waits, disk=".", inside=()):
        """With stripes the region is served, and the caller reaches each through a relay."""
        scene, folder = self.scene, str(self.scene.folder / disk)
        direct = relayed = scene.region("--stripes", stripes or 1, name=f"{disk}/region", peers=4, domains=16,
                                        size="64M", dead_after_ms=600_000)
        if stripes:
            servers = [Server(scene, direct, "--stripe", each, "--memory").start() for each in range(stripes)]
            self.relays = [Relay(scene, server) for server in servers]
            direct, relayed = url_of(*servers), url_of(*self.relays)
        self.witness, self.caller = Peer(scene), Peer(scene, inside=inside)
        self.witness.run(f"from call_table.witness import Witness; it = Witness({direct!r}, {folder!r})")
        module, kind = CALLERS[self.language]
        self.caller.run(f"from call_table.{module} import {kind}\n"
                        f"it = {kind}({relayed!r}, {folder!r}, {tuple(self.row)}, {waits}); it.prepare()")

    def ask(self, peer, order, otherwise):
        outcome = peer.attempt(f"it.{order}", self.patience)
        promised(outcome == "done", f"{otherwise}: {outcome}")
        return peer.value

    def call(self, order):
        return self.ask(self.caller, order, "the call did not return")

    def expect(self, ending, *errors):
        promised(ending[0] in ("done", *errors), f"the wrong error: {ending}")

    def check_near_locks(self, ending):
        """Stripe 1 answers, so its locks must be free while stripe 0 is still silent."""
        if not self.caller.run("it.has_taken_locks()"):
            free = [name for name in NEAR if name != self.row.holds]
            self.ask(self.witness, f"take_turns({free})", f"a lock is kept in the outage, after {ending}")

    def check_afterwards(self, ending, may_end_life=False):
        """For when the fault is over. Gives whether the call has changed anything."""
        outcome = ending[0]
        self.ask(self.caller, "release()", f"the unlock failed after {ending}")
        self.ask(self.witness, "take_every_lock()", f"a lock is kept after {ending}")
        # What the caller has left on its way lands before these turns do.
        useless = f"the table is useless after {ending}"
        turns = self.ask(self.caller, "take_turns()", useless)
        if turns == "Revoked" and may_end_life:  # One call is told of that.
            turns = self.ask(self.caller, "take_turns()", useless)
        promised(turns == "done", f"{useless}: {turns}")
        said_done = self.ask(self.caller, "last_word()", f"no receipt or verdict came after {ending}")
        lost = f"something is lost after {ending}"
        promised(self.ask(self.caller, "has_lost_nothing()", lost), lost)

        if said_done is None and outcome == "done":
            said_done = True
        elif said_done is None and outcome not in IN_DOUBT and not self.row.may_land:
            said_done = False
        whole = set(self.row.changes.split())
        changed = set(self.ask(self.witness, "changes()", f"the region is unreadable after {ending}"))
        allowed = {True: [whole], False: [set()], None: [whole, set()]}[said_done]
        promised(changed in allowed, f"a false answer: {sorted(changed)} changed after {ending}")
        return bool(changed)

"""The drills for each promise. They share nothing, so they run at once."""

import threading
from collections.abc import Callable
from pathlib import Path

from audit.drills import (
    commands,
    features,
    leases,
    migration,
    python,
    recovery,
    retention,
    rows,
    servers,
    slips,
    sources,
    storage,
    stripes,
    submits,
    tables,
    wire,
)
from audit.drills.drill import Drill
from audit.record import Recorder

SIDE_BY_SIDE = 16

DRILLS: dict[str, list[Callable[[Drill], None]]] = {
    "short-pause": [
        commands.short_pause_costs_nothing,
        stripes.short_cut_from_a_stripe_costs_no_life,
        stripes.long_outage_of_a_stripe_costs_no_life,
    ],
    "leases": [leases.each_peer_has_its_own],
    "revocation": [
        tables.revocation_reaches_waiters,
        tables.revocation_can_be_final,
        tables.every_revocation_is_told,
        stripes.revocation_needs_every_stripe,
        stripes.long_cut_from_a_stripe_ends_the_life,
    ],
    "last-peer": [tables.newcomer_reclaims_everything],
    "fencing": [tables.unfenced_host_keeps_its_domains],
    "limits": [tables.limits_are_refused, rows.rows_and_bytes_do_not_mix, storage.sizes_are_respected],
    "queues": [
        submits.full_queue_takes_nothing,
        submits.failures_are_told,
        submits.failures_are_told_to_a_pools_job,
        submits.closing_flushes,
    ],
    "sources": [sources.successors_go_on_exactly, sources.restore_closes_them],
    "ties": [features.tied_calls_end_with_the_guard],
    "whole-or-not": [features.refused_transactions_leave_nothing, features.refused_rows_leave_nothing],
    "room": [features.full_domains_can_grow],
    "erasure": [storage.dropped_rows_leave_the_file],
    "keep": [retention.bytes_drop_only_the_surplus, retention.age_drops_only_old_rows_that_nobody_holds],
    "migration": [migration.version_1_opens_whole, migration.interruptions_lose_nothing],
    "old-tokens": [tables.tokens_are_never_guessed],
    "blank": [tables.new_domains_read_as_zeros],
    "threads": [tables.threads_take_turns],
    "notice": [rows.repair_leaves_the_notice],
    "damage": [rows.damaged_row_is_never_served],
    "settle": [rows.row_in_doubt_is_settled],
    "large-rows": [rows.large_rows_are_whole],
    "lines": [rows.each_line_lands_once],
    "python": [
        python.forgotten_guards_are_dirty,
        python.interrupted_wait_holds_nothing,
        python.dropped_handles_release_the_gil,
        python.busy_interpreter_lives,
    ],
    "format": [commands.formatting_spares_or_revokes, slips.reader_notices_a_format],
    "slips": [
        slips.closed_streams_spare_the_region,
        slips.positions_mean_what_they_say,
        slips.copy_of_a_direct_file_kills_nobody,
    ],
    "run": [
        commands.command_ends_with_its_lock,
        commands.command_freezes_when_cut_off,
        commands.exit_statuses,
    ],
    "server-pause": [
        servers.pause_accuses_nobody,
        servers.deadlines_outlast_a_pause,
        stripes.other_stripes_go_on,
    ],
    "durability": [servers.crash_loses_nothing, servers.moved_disk_is_served],
    "refusals": [servers.strangers_are_refused, stripes.another_region_is_refused],
    "wire": [
        wire.bad_requests_are_refused,
        wire.revocations_are_listed,
        wire.queued_writes_never_land,
        wire.greedy_clients_are_shut_out,
        wire.forged_frames_end_the_connection,
    ],
    "old-disk": [servers.copy_is_refused, servers.old_disk_is_refused, slips.backup_grants_no_epoch_again],
    "restore": [
        servers.restore_goes_past_every_epoch,
        stripes.lost_stripe_is_restored,
        storage.restore_repeats_no_position,
        storage.two_lost_mirrors_need_a_restore,
        recovery.killed_restores_lose_nothing,
    ],
    "power-loss": [recovery.power_loss_repeats_nothing],
}


def run_drills(folder: Path) -> None:
    """Each has a thread of its own, since the manual has other rules for `flush` on a pool's."""
    folder.mkdir()
    recorder, turn = Recorder(folder / "drills.jsonl", "drills", "here"), threading.Semaphore(SIDE_BY_SIDE)

    def run(script: Callable[[Drill], None], drill: Drill) -> None:
        failure = None
        try:
            with turn:
                script(drill)
        except Exception as error:
            failure = error
        drill.expect(f"{script.__name__} runs to its end", repr(failure), "None")

    threads = [
        threading.Thread(target=run, args=(script, Drill(promise, folder, recorder)))
        for promise, scripts in DRILLS.items()
        for script in scripts
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

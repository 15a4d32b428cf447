"""The calls of the C headers, without their prefix."""
from call_table.row import Row

SOURCE = "source = c.column_source(events, 'feed', FOREVER)"
TYPED_SOURCE = "source = c.dataset_source(orders, 'feed', FOREVER)"
COLUMN_READER = "reader = c.reader_open(REGION, 'events', None)"
DOMAIN_READER = "reader = c.domain_reader_open(REGION, 'plain', None)"
DATASET_READER = "reader = c.dataset_reader_open(REGION, 'orders', None)"
STREAM = "stream = blank(); c.dataset_snapshot(orders, None, FOREVER, stream)"
BATCH = f"{STREAM}; schema, batch = arrow(stream, 0), arrow(stream, 1)"
FOLLOWER = "follower = c.follow(table, words('events', 0), 1, FOREVER)"
# If the call is meant to wait, the follower has had its only row. Otherwise a failure must not lose that.
FOLLOWING = dict(given=f"{FOLLOWER}; news = WAITS and c.follower_read(follower, FOREVER)",
                 then="WAITS or news or c.follower_read(follower, FOREVER)")
CONSUMER = ("consumer = c.consumer_open(table, 'old', words('events'), 1, FOREVER); "
            "c.consumer_seek(consumer, words('events', 0), 1, FOREVER)")
MOVED = f"{CONSUMER}; news = ctypes.cast(c.consumer_read(consumer, FOREVER), ctypes.POINTER(ctypes.c_void_p))"
OTHER_TABLE = "other = c.open(REGION, None)"
# The last handle of a table leaves its seat.
LAST_DOMAIN = f"{OTHER_TABLE}; last = c.domain_find(other, 'events', FOREVER); c.close(other)"
SPARE = "spare = c.column_open(c.domain_find(table, 'spare', FOREVER), 0)"
SUBMIT = "sent = c.submit(events, ROW, N, T, None, 0)"

C = {
    "format": Row("c.format(OTHER, words(2 | 4 << 32, 16 << 20, 0, 0, 0, 0))", "region",
                  given="open(OTHER, 'w').close()"),
    "open": Row("other = c.open(REGION, words(0, 0, min(T // 10**6, 3600_000), 0, 0, 0))",
                given="c.close(globals().pop('other', None))", errors="Unavailable"),
    "close": Row("c.close(other)", given=OTHER_TABLE),
    "back_up": Row("c.back_up(table, BACKUP, T)", "backup"),
    "resize": Row("c.resize(table, 1, 1, 1, T)"),
    "domain_open": Row("c.domain_open(table, 'new', SIZE, T)", "new"),
    "domain_open_all": Row("c.domain_open_all(table, words('new', 'plain'), 2, SIZE, T)", "new",
                           may_land=True),
    "domain_find": Row("c.domain_find(table, 'spare', T)"),
    "domain_list": Row("c.domain_list(table, T, ctypes.CFUNCTYPE(ctypes.c_bool)(lambda: True), None)"),
    "domain_remove": Row("c.domain_remove(table, 'spare', T)", "spare"),
    "domain_remove_all": Row("c.domain_remove_all(table, words('spare', 'absent'), 2, T)", "spare"),
    "domain_grow": Row("c.domain_grow(plain, 2 * SIZE, T)", "size"),
    "domain_close": Row("c.domain_close(last)", given=LAST_DOMAIN),

    "lock": Row("taken = [c.lock(plain)]", timed=False),
    "trylock": Row("taken = [c.trylock(plain)]", errors="Busy"),
    "timedlock": Row("taken = [c.timedlock(plain, T)]"),
    "lock_shared": Row("taken = [c.lock_shared(plain)]", timed=False),
    "trylock_shared": Row("taken = [c.trylock_shared(plain)]", errors="Busy"),
    "timedlock_shared": Row("taken = [c.timedlock_shared(plain, T)]"),
    "lock_all": Row("got = words(0, 0); c.lock_all(words(plain, values_domain), 2, T, got); taken = got[:]"),
    "unlock": Row("last, guard = guard, None; c.unlock(words(last))", holds="plain"),
    "check": Row("c.check(guard)", holds="plain"),
    "read": Row("c.read(guard, 0, buffer, N)", holds="plain"),
    "write": Row("c.write(guard, 0, ROW, N)", "plain", holds="plain", may_land=True),
    "write_all": Row("c.write_all(guard, words(0, ROW, 5000, 9000, ROW, 1), 2)", "plain", holds="plain"),
    "grow": Row("c.grow(guard, 2 * SIZE, T)", "size", holds="plain"),
    "on_loss": Row("c.on_loss(guard, c.raw.fablock_error_transient, None)", holds="plain"),
    "loss_descriptor": Row("c.loss_descriptor(guard)", holds="plain"),
    "guard_append": Row("c.guard_append(guard, ROW, N)", "events", holds="events", timed=False),
    "guard_rows": Row("c.guard_rows(guard, HEAD, N)", holds="events", timed=False),
    "guard_truncate": Row("c.guard_truncate(guard, TAIL)", "events", holds="events", timed=False),
    "commit": Row("c.commit(words(2, guard, 0, ROW, N), 1)", "events", holds="events"),

    "peek": Row("c.peek(plain, reads, 1, T)"),
    "peek_steps": Row("c.peek_steps(plain, ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 0), None, T)"),
    "moment_read": Row("c.peek_steps(plain, steps, None, T)"),
    "domain_reader_open": Row(DOMAIN_READER, timed=False),
    "domain_reader_peek": Row("c.domain_reader_peek(reader, reads, 1, T)", given=DOMAIN_READER),
    "domain_reader_peek_steps": Row("c.domain_reader_peek_steps(reader, steps, None, T)",
                                    given=DOMAIN_READER),
    "domain_reader_close": Row("c.domain_reader_close(reader)", given=DOMAIN_READER),

    "append": Row("c.append(events, ROW, N, T)", "events"),
    "append_all": Row("c.append_all(both, two_rows, 2, T)", "events values"),
    "column_under": Row("c.append(c.column_under(events, guard), ROW, N, T)", "events", holds="plain"),
    "settle": Row("assert c.settle(table, words(*receipt[2:7]), T)",
                  given=f"{SPARE}; receipt = blank(); c.append(spare, ROW, 1, FOREVER, receipt)"),
    "column_bounds": Row("c.column_bounds(events, T)"),
    "column_read": Row("c.column_read(events, HEAD, N, T)"),
    "column_read_range": Row("c.column_read_range(events, words(HEAD, TAIL, N, 0), T)"),
    "column_close": Row("c.column_close(column)",
                        given=f"{LAST_DOMAIN}; column = c.column_open(last, 0); c.domain_close(last)"),
    "bounds_all": Row("c.bounds_all(both, 2, T)"),
    "read_all": Row("c.read_all(both, 2, T)"),
    "truncate_all": Row("c.truncate_all(both, None, 2, T)", "events values"),
    "reader_open": Row(COLUMN_READER, timed=False),
    "reader_read": Row("c.reader_read(reader, HEAD, N)", given=COLUMN_READER, timed=False),
    "reader_position_at": Row("c.reader_position_at(reader, 1)", given=COLUMN_READER, timed=False),
    "reader_close": Row("c.reader_close(reader)", given=COLUMN_READER),
    "column_position_at": Row("c.column_position_at(events, 1, T)"),

    "submit": Row(SUBMIT, "events"),
    "submit_many": Row("sent = c.submit_many(events, two_rows, 2, T, None, 0)", "events"),
    "submit_all": Row("sent = c.submit_all(both, two_rows, 2, T, None, 0)", "events values"),
    "submission_wait": Row(f"{SUBMIT}; c.submission_wait(sent, T)", "events"),
    "flush": Row(f"{SUBMIT}; c.flush(table, T)", "events"),
    "flush_since": Row(f"mark = c.flush_mark_open(table); {SUBMIT}; c.flush_since(table, mark, T)", "events"),
    "receipts_take": Row("sent = c.submit(events, ROW, N, T, queue, 0); got = c.receipts_take(queue, T)",
                         "events", given="queue, got = c.receipts_open(table), None",
                         then="not sent or count(got) or count(c.receipts_take(queue, FOREVER))"),
    "receipts_take when ready": Row(
        "got = c.receipts_take(queue, T)", then="count(got) or count(c.receipts_take(queue, 0))",
        given=f"{SPARE}; queue, got = c.receipts_open(table), None\n"
              "c.submission_wait(c.submit(spare, ROW, 1, FOREVER, queue, 0), FOREVER)"),

    "dataset_open": Row("c.dataset_open(table, 'new', words('id', 'int64', 0), 1, SIZE, T)", "new"),
    "dataset_open_arrow": Row("c.dataset_open_arrow(table, 'new', schema, SIZE, T)", "new", given=BATCH),
    "dataset_find": Row("c.dataset_find(table, 'orders', T)"),
    "dataset_reader_open": Row(DATASET_READER, timed=False),
    "dataset_close": Row("c.dataset_close(reader)", given=DATASET_READER),
    "dataset_schema": Row("c.dataset_schema(orders)"),
    "dataset_under": Row("c.dataset_append_row(c.dataset_under(orders, guard), value, 1, T)", "orders",
                         holds="plain"),
    "dataset_add_column": Row("c.dataset_add_column(orders, 'note', 'string', T)", "schema"),
    "dataset_drop_before": Row("c.dataset_drop_before(orders, 1, T)", "orders"),
    "dataset_bounds": Row("c.dataset_bounds(orders, T)"),
    "dataset_wait": Row("c.dataset_wait(orders, 1 if WAITS else 0, T); assert not WAITS"),
    "dataset_row_at": Row("c.dataset_row_at(orders, 1, T)"),
    "dataset_snapshot": Row("c.dataset_snapshot(orders, None, T)"),
    "dataset_held_snapshot": Row("c.dataset_held_snapshot(orders, None, 3600 * 10**9, T)"),

    "source_append": Row("c.source_append(source, ROW, N, 2, T)", "events sources", given=SOURCE),
    "source_submit": Row("sent = c.source_submit(source, ROW, N, 2, T, None, 0)", "events sources",
                         given=SOURCE),
    "source_submit_many": Row("sent = c.source_submit_many(source, two_rows, 2, 2, T, None, 0)",
                              "events sources", given=SOURCE),

    "follow": Row("c.follow(table, words('events', 0, 'orders', 0), 2, T)"),
    "follow_region": Row("c.follow_region(REGION, None, words('events', 0), 1, T)"),
    "follower_add": Row("c.follower_add(follower, words('orders', 0), 1, T)", **FOLLOWING),
    "follower_read": Row("news = c.follower_read(follower, T)", **FOLLOWING),
    "follower_remove": Row("c.follower_remove(follower, 'events')", given=FOLLOWER),
    "consumer_open": Row("c.consumer_open(table, 'new', words('events', 'orders'), 2, T)", "consumer"),
    "consumer_read": Row("news = c.consumer_read(consumer, T)",
                         given=f"{CONSUMER}; news = WAITS and c.consumer_read(consumer, FOREVER)",
                         then="WAITS or news or c.consumer_read(consumer, FOREVER)"),
    "consumer_seek": Row("c.consumer_seek(consumer, words('events', 0), 1, T)", given=CONSUMER),
    "consumer_commit": Row("c.consumer_commit(consumer, T)", "cursors", given=MOVED),
    "consumer_commit_cursors": Row("c.consumer_commit_cursors(consumer, news[0], 1, T)", "cursors",
                                   given=MOVED),
    "consumer_close": Row("c.consumer_close(consumer)", given=CONSUMER),
    "follower_close": Row("c.follower_close(follower)", given=FOLLOWER),
}
for kind, handle in ("column", "events"), ("dataset", "orders"):
    C |= {
        f"{kind}_keep": Row(f"c.{kind}_keep({handle}, words(SIZE // 2, 0), T)", "limits"),
        f"{kind}_retention": Row(f"c.{kind}_retention({handle}, T)"),
        f"{kind}_source": Row(f"c.{kind}_source({handle}, 'new', T)", "sources"),
        f"{kind}_sources": Row(f"c.{kind}_sources({handle}, T)"),
        f"{kind}_remove_source": Row(f"c.{kind}_remove_source({handle}, 'feed', T)", "sources"),
    }
FORMS = ("row", "value, 1", ""), ("batch", "schema, batch", BATCH), ("stream", "stream", STREAM)
for form, rows, given in FORMS:
    timed = form != "stream"  # A submit's timeout is for room in the queue, and not for reading its stream.
    C |= {
        f"dataset_append_{form}": Row(f"c.dataset_append_{form}(orders, {rows}, T)", "orders", given=given),
        f"dataset_submit_{form}": Row(f"sent = c.dataset_submit_{form}(orders, {rows}, T, None, 0)",
                                      "orders", given=given, timed=timed),
        f"source_append_{form}": Row(f"c.source_append_{form}(source, {rows}, 2, T)",
                                     "orders sources", given=f"{TYPED_SOURCE}; {given}"),
        f"source_submit_{form}": Row(f"sent = c.source_submit_{form}(source, {rows}, 2, T, None, 0)",
                                     "orders sources", given=f"{TYPED_SOURCE}; {given}", timed=timed),
    }

# These use only what the process has already.
C_NEVER_WAITS = """
    consumer_descriptor consumer_committed
    error_message error_transient identity domain_size write_limit consistent inconsistent pin epoch dirty
    shared
    stop_open stop_close stop_use stop_request column_open column_independent dataset_independent rows_free
    submission_close forget_losses flush_mark_open flush_mark_close receipts_open receipts_close
    receipts_descriptor outcomes_free updates_free follower_descriptor source_close source_offset sources_free
""".split()

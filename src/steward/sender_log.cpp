#include "steward/sender_log.hpp"

#include "fabric/batch_stream.hpp"
#include "lock/office/sender_lines.hpp"

namespace fablock::detail {

void SenderLog::open() {
  if (!inherited_) {
    inherit();
    post_room_for_seals(member_.fabric, map_, member_.seat);  // [room-for-seals]
  }
  inherited_ = true;
  write_opening(member_.life);
  locks_.note_sending(map_.stripe(), true);
}

// An opening that stays for longer only makes others wait, so no answer is awaited.
void SenderLog::close() {
  locks_.note_sending(map_.stripe(), false);
  post_life_line(member_.fabric, map_, map_.opening(member_.seat), 0);
  member_.fabric.fence();
  member_.fabric.dispatch();
}

void SenderLog::inherit() {
  Fabric& fabric = member_.fabric;
  const Address line = map_.opening(member_.seat);
  if (decode_life_line(map_, line, read_line(fabric, line)) == Life{0}) return;
  const Life last = last_ended(member_.life - 1);
  await_final(locks_, map_, {member_.seat, last});                  // [open-waits]
  keep(MailboxRemains(fabric, map_, member_.seat, last).unseen());  // [open-keeps]
  fabric.discard(map_.ring(member_.seat), map_.ring_bytes());
  fabric.fence();
}

void SenderLog::write_opening(Life life) {
  post_life_line(member_.fabric, map_, map_.opening(member_.seat), life);
  member_.fabric.complete();
}

void SenderLog::keep(const ParcelId& parcel, std::uint32_t run, const RunVerdict& verdict) {
  KeptFates fates;
  add_fates(fates, parcel, run, {&verdict, 1});
  keep(fates);
}

void SenderLog::keep(const KeptFates& fates) {
  if (fates.empty()) return;
  if (!next_line_) next_line_ = read_kept_log(member_.fabric, map_, member_.seat).next;
  for (const KeptFate& fate : fates)
    post_kept_line(member_.fabric, map_, member_.seat, (*next_line_)++, fate);
  member_.fabric.complete();
}

std::optional<std::vector<BatchTicket>> declare_fenced_rows(LockTable& locks) {
  Member& member = locks.member();
  std::vector<OfficeMap> firsts;
  for (std::uint32_t stripe = 0; stripe < member.layout.geometry().stripes; ++stripe) {
    const OfficeSpace space = locks.office_spaces().on(member.fabric, stripe);
    if (!space) return std::nullopt;
    firsts.emplace_back(member.layout, space, member.pool.costs());
  }
  // As batches, so that none of the thread's later accesses has to wait behind a silent stripe's.
  std::vector<BatchTicket> tickets;
  for (const OfficeMap& map : firsts) {
    AccessBatch batch(member.pool.spec(), map.stripe());
    const Address line = map.declaration(member.seat);
    batch.write(line, plain_bytes(encode_life_line(map, line, member.life)));
    tickets.push_back(open_stream(member.fabric, map.stripe())->post(batch));
  }
  return tickets;
}

}  // namespace fablock::detail

#include "catalogue/desk_round.hpp"

#include "fabric/silence_limit.hpp"
#include "platform/memory.hpp"

namespace fablock::detail {
namespace {

// The roster may lag. A creator that is passed over sees the door open, and sets out itself.
Seat seats_to_read(const Member& member) {
  constexpr Seat kForJoiners = 64;
  const std::vector<Seat> present = member.roster.present_seats();
  const Seat known = std::max(present.empty() ? 0 : std::ranges::max(present), member.peers());
  return std::min(known + kForJoiners, member.layout.seats());
}

DeskVerdict verdict_of(const Creation& creation, bool done) {
  if (!done) return creation.begun ? DeskVerdict::in_doubt : DeskVerdict::again;
  if (creation.refusal) return DeskVerdict::refused;
  return creation.got_limits ? DeskVerdict::made_with_limits : DeskVerdict::exists;
}

}  // namespace

DeskRound::DeskRound(Member& member, Desk& desk, std::size_t most_names)
    : member_(member), desk_(desk), room_(most_names) {
  if (lines_ == nullptr) return;
  seats_ = seats_to_read(member);
  request_line(fabric_, kDeskRunner);
  fabric_.invalidate(lines_->request(0), seats_ * DeskLines::kFrontBytes);
  fabric_.fence();
}

void DeskRound::load_requests() {
  if (lines_ == nullptr || std::exchange(loaded_, true)) return;
  for (Seat seat = 0; seat < seats_; ++seat) {
    const auto found = lines_->decode_request(load_line(fabric_, lines_->request(seat)));
    if (!found || found->names > room_) continue;
    if (load_word(fabric_, lines_->mark(seat)) == found->ticket) continue;  // [desk-takes-once]
    if (member_.roster.known_revoked(seat, found->life)) continue;          // [desk-skips-the-dead]
    room_ -= found->names;
    requests_.push_back({seat, found->ticket, std::vector<Creation>(found->names)});
  }
  for (const Request& request : requests_) {
    if (request.creations.size() > 1)
      fabric_.invalidate(lines_->item(request.seat, 1), (request.creations.size() - 1) * sizeof(DeskItem));
  }
  fabric_.fence();
  for (Request& request : requests_) load_names(request);
  std::erase_if(requests_, [](const Request& request) { return request.withdrawn; });
}

// A name of another ticket shows that the seat has gone on to its next request.
void DeskRound::load_names(Request& request) {
  for (std::uint32_t i = 0; i < request.creations.size() && !request.withdrawn; ++i) {
    DeskItem item;
    fabric_.load(lines_->item(request.seat, i), std::as_writable_bytes(std::span(item)));
    std::optional<Creation> creation = lines_->decode_item(request.ticket, i, item);
    request.withdrawn = !creation;
    if (creation) request.creations[i] = *std::move(creation);
  }
}

void DeskRound::take() {
  if (lines_ == nullptr || std::exchange(taken_, true)) return;
  const std::uint64_t newest_runner = load_word(fabric_, kDeskRunner);
  fabric_.catch_up(kDeskDoor);
  for (const Request& request : requests_) post_word(fabric_, lines_->mark(request.seat), request.ticket);
  fabric_.fence();
  desk_.arrive(newest_runner);
  for (const Request& request : requests_) request_line(fabric_, lines_->request(request.seat));
  fabric_.fence();
}

bool DeskRound::drop_withdrawn() {
  if (std::exchange(confirmed_, true)) return false;
  for (Request& request : requests_) {
    const auto now = lines_->decode_request(load_line(fabric_, lines_->request(request.seat)));
    request.withdrawn = !now || now->ticket != request.ticket;  // [desk-reads-again]
    member_.platform.mark(request.withdrawn ? "desk.dropped" : "desk.taken", request.seat);
  }
  return std::ranges::any_of(requests_, &Request::withdrawn);
}

std::vector<Creation*> DeskRound::creations() {
  std::vector<Creation*> all;
  for (Request& request : requests_) {
    for (Creation& creation : request.creations) {
      if (!request.withdrawn) all.push_back(&creation);
    }
  }
  return all;
}

void DeskRound::answer(bool done) {
  if (!taken_ || requests_.empty()) return;
  std::ignore = attempt_in_memory([&] {
    const UnlessSilent briefly(member_.platform, fabric_);
    fabric_.catch_up(kDeskDoor);
    for (const Request& request : requests_) {
      for (std::uint32_t i = 0; i < request.creations.size(); ++i) {
        const Creation& creation = request.creations[i];
        const DeskVerdict verdict = verdict_of(creation, done && !request.withdrawn);
        post_line(fabric_, lines_->answer(request.seat, i),
                  lines_->encode_answer(request.ticket, i, verdict, creation.entry));
      }
    }
    fabric_.fence();
  });
}

}  // namespace fablock::detail

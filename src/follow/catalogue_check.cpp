#include "follow/catalogue_check.hpp"

#include "catalogue/lines.hpp"
#include "lock/office/records.hpp"

namespace fablock::detail {
namespace {

using Standing = Followed::Standing;

constexpr std::chrono::milliseconds kPatience{250};

}  // namespace

bool CatalogueCheck::advance(std::span<Followed* const> domains) {
  const Time now = onlooker_.platform.now();
  if (ticket_ && !ticket_->has_ended()) return now < asked_at_ + kPatience;
  if (ticket_ && std::exchange(ticket_, std::nullopt)->poll()) {
    for (const Question& question : questions_) take_answer(question);
  }
  questions_.clear();
  batch_.clear();
  for (Followed* const domain : domains) {
    if (domain->ended || domain->standing != Standing::unconfirmed) continue;
    const ReadSlot line = batch_.read(state_line(onlooker_.layout, domain->entry().index), kLineBytes);
    questions_.push_back({domain->shared_from_this(), domain->record.epoch, line});
  }
  if (questions_.empty()) return true;
  if (!stream_) stream_ = open_stream(*onlooker_.fabric, 0);
  ticket_ = stream_->post(batch_);
  asked_at_ = now;
  return true;
}

// A growth stages its size before anything moves, so one line tells.
void CatalogueCheck::take_answer(const Question& question) {
  Followed& domain = *question.domain;
  const DomainEntry& entry = domain.entry();
  const Line line = line_of(batch_, question.line);
  if (!onlooker_.over_network) onlooker_.fabric->secure(state_line(onlooker_.layout, entry.index));
  const Result<bool> holds = attempt([&] {
    return decode_state(onlooker_.layout, entry.index, line).holds(entry.generation) &&
           stages_size_of(entry, line);
  });
  if (holds && *holds) domain.found_at = question.epoch;
  if (domain.standing != Standing::unconfirmed) return;
  if (!holds || !*holds) return void(domain.standing = Standing::doubted);
  if (!domain.needs_the_catalogue(domain.record)) domain.note_confirmed();
}

}  // namespace fablock::detail

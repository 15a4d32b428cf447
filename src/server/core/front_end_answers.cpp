// When a front end answers a request, and what it adds to the answer that the stripe gives.
#include "server/core/front_end.hpp"

#include <utility>

#include "server/core/answer.hpp"

namespace fablock::detail::server {
namespace {

using word::Verb;

// A welcome must fit in a connection's first message, so a long access list is left out altogether.
Bytes unless_long(Bytes access) {
  constexpr std::size_t kMostBytes = 512;
  if (access.size() > kMostBytes) access.clear();
  return access;
}

}  // namespace

void FrontEnd::answer_ready(ConnectionId connection) {
  Client* const client = find(connection);
  if (client == nullptr) return;
  while (client->judged > 0 && is_ready(*client) && network_.unsent_bytes(connection) < kMaxBufferedBytes) {
    if (stripe_ != nullptr && !gather_reads(*client)) break;
    const Result<> made = attempt([&] {
      identify_restorer_anew(*client);
      make_reply(*client);
    });
    // The reply may rest on damage. The Consensus is about to depose this server.
    if (stripe_ != nullptr && !stripe_->reads_were_sound()) return;
    if (!made) return refuse(*client, made.error());
    network_.send(connection, reply_);
    client->welcomed = true;
    client->spoken = loop_.now();
    client->weight -= client->pending.front().request.weight();
    client->pending.pop_front();
    --client->judged;
  }
  pace(*client);
}

// While it waited for its welcome, a restore may have begun, and most likely its own.
void FrontEnd::identify_restorer_anew(Client& client) const {
  const Request& first = client.pending.front().request;
  if (first.verb == Verb::attach && first.attach.restoring != 0 && client.pending.size() == 1)
    identify(client.attach.emplace(first.attach), *stripe_for(client));
}

bool FrontEnd::is_ready(const Client& client) {
  if (stripe_ == nullptr) return stripe_for(client) != nullptr;
  const Pending& first = client.pending.front();
  if (!first.verdict.logged && first.round > confirmed_) return false;
  if (first.request.verb == Verb::room && proposer_->should_await_offer(first.request.range)) {
    awaiting_offer_.insert(client.id);
    return false;
  }
  if (first.verdict.after <= proposer_->applied()) return true;
  if (!first.verdict.logged) awaiting_commands_.push_back(client.id);
  return false;
}

void FrontEnd::make_reply(const Client& client) {
  const Pending& first = client.pending.front();
  const StripeView& stripe = *stripe_for(client);
  if (first.verdict.refusal) throw Error(*first.verdict.refusal);
  if (first.request.verb == Verb::relaxed_run && first.request.gathered.empty())
    return answer_relaxed_run(client, first.request.body);
  if (first.request.verb == Verb::attach && stripe_ != nullptr && has_seen_more(*client.attach, stripe)) {
    // A restore that has begun knows already.
    if (client.attach->read_only == 0 && !stripe.state().access.restoring)
      consensus_.disk_is_old(client.attach->seen.index);
    fail(Errc::refused, "it has an old disk: this client has seen later state, so run `fablock restore`");
  }
  // It would close every stripe before it found that it cannot read the region.
  if (first.request.verb == Verb::attach && client.attach->restoring != 0 &&
      client.attach->format < word::kRegionFormat) {
    fail(Errc::refused, "the server has format version ", int{word::kRegionFormat},
         ": restore or format the region with a newer program");
  }
  Greeting greeting;
  if (first.request.verb == Verb::attach)
    greeting = {std::max(settled_at_ - loop_.now(), Duration{}),
                upgraded_ ? word::kRegionFormat : std::uint8_t{0}, options_.has_steward, copy_name(stripe)};
  if (first.request.verb == Verb::attach && client.attach->wants_access != 0)
    greeting.access = unless_long(options_.describe_access());
  answer(*client.attach, first.request, stripe, greeting, reply_);
  add_what_no_store_knows(first.request);
}

void FrontEnd::add_what_no_store_knows(const Request& request) {
  if (request.verb == Verb::note && options_.note_keeper)
    word::put_bytes(reply_, options_.note_keeper(request.body));
  if (request.verb == Verb::find_damage) {
    if (const std::string loss = consensus_.known_loss(); !loss.empty()) word::put_text(reply_, loss);
  }
  if (!proposer_) return;
  if (request.verb == Verb::room) {
    word::put(reply_, proposer_->allowance(), proposer_->pages_on_offer(),
              proposer_->new_pages_in(request.range));
  } else if (request.verb == Verb::read_revocations && request.range.begin == request.range.end) {
    const State& state = stripe_->state();
    const bool awaits_first_write = state.lineage.began_after(state.last_write.index);
    word::put(reply_, proposer_->allowance(), static_cast<std::uint8_t>(awaits_first_write));
  } else if (request.verb == Verb::attach) {
    for (const std::string& address : mirrors_) word::put_text(reply_, address);
  }
}

void FrontEnd::pace(Client& client) {
  const std::size_t most =
      client.attach && is_steward(*client.attach) ? kMaxBufferedBytesOfASteward : kMaxBufferedBytes;
  const bool full = client.held > 0 || client.weight + network_.unsent_bytes(client.id) >= most;
  if (std::exchange(client.paused, full) != full) network_.set_paused(client.id, full);
}

void FrontEnd::answer_relaxed_run(const Client& client, View accesses) {
  volatile_lines_.set_limit(stripe_->memory_limits().passing);
  answer_relaxed(*client.attach, accesses, *stripe_, volatile_lines_, reply_);
  keep_dropping_idle_lines();
}

void FrontEnd::keep_dropping_idle_lines() {
  if (volatile_lines_.bytes() == 0 || std::exchange(dropping_idle_lines_, true)) return;
  loop_.post_at(loop_.now() + kVolatileIdle, [this] {
    dropping_idle_lines_ = false;
    volatile_lines_.drop_idle();
    keep_dropping_idle_lines();
  });
}

}  // namespace fablock::detail::server

#include "server/core/answer.hpp"

#include <algorithm>

#include "server/core/state_machine.hpp"

namespace fablock::detail::server {
namespace {

using word::Verb;

void put_reads(const word::Attach& client, const Request& run, const StripeView& stripe, Bytes& reply) {
  std::byte* next = word::extend(reply, run.read_bytes);
  std::ranges::copy(run.gathered, next);
  std::optional<View> pinned;
  for (const auto& [address, size, is_pinned, is_volatile] : run.reads) {
    if (!is_pinned) {
      if (run.gathered.empty()) stripe.words().read(address, {next, size});
    } else {
      if (!pinned) pinned = stripe.state().streams.answer(client.stream, run.head.number);
      if (!pinned || pinned->size() < size) {
        fail(Errc::refused, "the first answer to run ", run.head.number, " is no longer kept");
      }
      std::memcpy(next, pinned->data(), size);
      pinned = pinned->subspan(size);
    }
    next += size;
  }
}

}  // namespace

void identify(word::Attach& client, const StripeView& stripe) {
  const std::uint64_t format = stripe.label().id;
  const std::uint64_t restore = stripe.state().access.restore;
  if (client.region.format == 0) {
    client.region = {format, restore};
    client.seen = {};
  }
  if (client.region.format != format) {
    fail(Errc::refused, "it holds another region: its disk was emptied, formatted anew or swapped");
  }
  // A restore starts from whatever each stripe has.
  if (client.restoring != 0 && client.region.restore == 0) {
    client.region.restore = restore;
    client.seen = {};
  }
}

bool has_seen_more(const word::Attach& client, const StripeView& stripe) {
  const State& state = stripe.state();
  if (client.region.restore != state.access.restore) return client.region.restore > state.access.restore;
  if (client.restoring == 0 && client.seen.index != 0 && state.lineage.has_outlived(client.seen.index)) {
    fail(Errc::refused, "it has had over ", Lineage::kMaxTerms,
         " terms since this client's last visit, and cannot ",
         "tell whether it has an old disk: run `fablock restore`, or delete the client's records");
  }
  // A restore's own connection lasts from one term into the next.
  return client.seen.index > stripe.applied().index ||
         (client.restoring == 0 && !state.lineage.includes(client.seen.index, client.seen.term_name));
}

void answer(const word::Attach& client, const Request& request, const StripeView& stripe,
            const Greeting& greeting, Bytes& reply) {
  const State& state = stripe.state();
  // A restore greets before it begins, whichever came before it.
  const bool greets =
      client.restoring != 0 && (request.verb == Verb::attach || request.verb == Verb::read_revocations ||
                                request.verb == Verb::find_damage);
  if (const std::optional<Error> objection = state.access.objection(client); objection && !greets)
    throw Error(*objection);
  reply.clear();
  word::put(reply, word::Status::ok, stripe.applied().index);
  const auto [begin, end] = request.range;
  if (request.verb == Verb::run || !request.gathered.empty()) {
    put_reads(client, request, stripe, reply);
  } else if (request.verb == Verb::read_revocations) {
    if (!is_office_seat(begin))
      return word::put_bytes(reply, std::as_bytes(std::span(state.access.ended).subspan(begin, end - begin)));
    for (Seat seat = begin; seat < end; ++seat) word::put(reply, state.access.newest(seat));
  } else if (request.verb == Verb::next_written) {
    word::put(reply, stripe.words().next_written(request.range));
  } else if (request.verb == Verb::find_damage) {
    const auto [next, damage] = stripe.find_damage(begin);
    word::put(reply, next);
    for (const std::string& sentence : damage) word::put_text(reply, sentence);
  } else if (request.verb == Verb::disk_use) {
    word::put(reply, stripe.disk_use());
  } else if (request.verb == Verb::attach) {
    const PoolSpec& spec = stripe.label().spec;
    word::put(reply,
              word::Welcome{client.region, stripe.applied().term, state.lineage.newest(), spec.stripe_bytes,
                            spec.table_bytes, state.first_served, static_cast<std::uint16_t>(spec.seats),
                            static_cast<std::uint16_t>(client.wants_stripes != 0 ? spec.stripes : 0),
                            static_cast<std::uint8_t>(spec.profile), greeting.format, greeting.has_steward,
                            !greeting.access.empty(),
                            static_cast<std::uint32_t>(greeting.settling / std::chrono::microseconds(1)),
                            client.wants_copy_name != 0 ? greeting.copy_name : 0});
    if (!greeting.access.empty()) word::put_varint(reply, greeting.access.size());
    word::put_bytes(reply, greeting.access);
  }
}

void answer_relaxed(const word::Attach& client, View accesses, const StripeView& stripe, VolatileLines& lines,
                    Bytes& reply) {
  const std::optional<Error> objection = stripe.state().access.objection(client);
  if (objection) throw Error(*objection);  // rule: refusing a revoked life's relaxed run
  reply.clear();
  word::put(reply, word::Status::ok, stripe.applied().index);
  for (word::AccessReader reader(accesses); !reader.done();) {
    const word::Access access = reader.take();
    if (access.operation == word::kVolatileWrite) {
      lines.write(access.address, {access.written, access.size});
      continue;
    }
    const std::span into(word::extend(reply, access.size), access.size);
    access.operation == word::kVolatileRead ? lines.read(access.address, into)
                                            : stripe.words().read(access.address, into);
  }
}

}  // namespace fablock::detail::server

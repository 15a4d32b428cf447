#include "server/mirror/vetting.hpp"

#include "server/core/state_machine.hpp"

namespace fablock::detail::server::mirror {
namespace {

void require(bool possible, const char* otherwise) {
  if (!possible) word::Reader::malformed(otherwise);
}

void vet_position(Position position, Term term) {
  require(position.index != 0 && position.term != 0 && position.term <= term, "no leader has such an entry");
}

void vet_run(const RunCommand& run, const StoreOptions& store) {
  const std::uint64_t stripe_bytes = store.label.spec.stripe_bytes;
  for (word::AccessReader accesses(run.accesses); !accesses.done();) {
    const word::Access access = accesses.take();
    const std::uint64_t offset = access.address - store.stripe * stripe_bytes;
    require(offset < stripe_bytes && access.size <= stripe_bytes - offset,
            "an entry reaches outside the stripe");
  }
}

void vet_payload(std::uint32_t kind, View payload, const StoreOptions& store) {
  if (kind == Entry::kOpening) return require(payload.size() == sizeof(std::uint64_t), "a term has no name");
  if (kind == Entry::kMove)
    return require(word::Reader(payload).take<Move>().mirror < kMirrors, "an entry moves no mirror");
  require(kind == Entry::kCommands && payload.size() <= kMaxPayloadBytes,
          "an entry is of no known kind or size");
  for (CommandReader commands(payload); !commands.done();) {
    const Command command = commands.take();
    if (const auto* run = std::get_if<RunCommand>(&command)) vet_run(*run, store);
    if (const auto* revoke = std::get_if<RevokeCommand>(&command)) {
      require(revoke->seat < store.label.spec.seats ||
                  (is_office_seat(revoke->seat) && stripe_of_office_seat(revoke->seat) == store.stripe),
              "an entry revokes a seat that the region lacks");
    }
  }
}

}  // namespace

void vet(const Append& append, View payload, const StoreOptions& store) {
  vet_position(append.previous, append.has_entry() ? append.entry_term : append.term);
  if (!append.has_entry()) return;
  vet_position({append.previous.index + 1, append.entry_term}, append.term);
  vet_payload(append.entry_kind, payload, store);
}

void vet(const CopyPart& part, View body, View state, const StoreOptions& store) {
  if (part.content == CopyPart::Content::entry) {
    vet_position(part.position, part.term);
    vet_payload(part.entry_kind, body, store);
  } else if (part.content == CopyPart::Content::end) {
    vet_position(part.position, part.term);
    require(State::load(state, part.position.index).access.ended.size() == store.label.spec.seats,
            "a copy has other seats");
  }
}

}  // namespace fablock::detail::server::mirror

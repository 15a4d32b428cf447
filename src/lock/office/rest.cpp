#include "lock/office/rest.hpp"

#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kRepeatedAfter{20}, kHeededFor{100};

// The rest of the word is random.
constexpr std::uint64_t kKeep = 1, kRest = 2;

CheckedWord word_of(const OfficeMap& map) { return {map.rest(), 0, 32, map.salt()}; }

}  // namespace

RestRequest::RestRequest(Platform& platform, Pool& pool, Fabric& fabric,
                         std::map<OfficeId, OfficeMap> offices)
    : platform_(platform),
      pool_(pool),
      fabric_(fabric),
      offices_(std::move(offices)),
      thread_(platform.start_thread("fablock-rest", [this] { run(); })) {}

RestRequest::~RestRequest() {
  ended_ = true;
  changed_.raise();
}

void RestRequest::set_resting(bool resting) {
  resting_ = resting;
  changed_.raise();
}

void RestRequest::run() {
  std::ignore = attempt([&] {  // The backup meets the same failure.
    for (std::uint32_t ticket = changed_.ticket(); !ended_; ticket = changed_.ticket()) {
      post(resting_ ? kKeep | kRest : kKeep);
      changed_.wait(ticket, platform_.now() + kRepeatedAfter);
    }
    post(0);
  });
}

void RestRequest::post(std::uint64_t wish) {
  for (const auto& [id, map] : offices_) {
    const Line line{word_of(map).encode((platform_.random() & ~(kKeep | kRest)) | wish)};
    AccessBatch batch(pool_.spec(), map.stripe());
    batch.write_volatile(map.rest(), std::as_bytes(std::span(line)));
    open_stream(fabric_, map.stripe())->post(batch);
  }
}

void RestReader::see_poll(std::span<const std::byte> result, Time now) {
  Line line{};
  std::ranges::copy(result, std::as_writable_bytes(std::span(line)).begin());
  if (std::exchange(last_, line).value_or(line) == line) return;
  const std::uint64_t wish = word_of(map_).get(line).value_or(0);
  keep_until_ = (wish & kKeep) != 0 ? now + kHeededFor : Time::min();
  resting_ = (wish & kRest) != 0;
}

}  // namespace fablock::detail

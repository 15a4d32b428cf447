#include "membership/revocations.hpp"

namespace fablock::detail {

std::vector<std::optional<Revocation>> read_sound_revocations(Pool& pool, Seat first, std::size_t count) {
  std::vector<Revocation> all(count);
  const Result<> together = attempt([&] { pool.read_revocations(first, all); });
  if (!together.is(Errc::corrupt)) {
    together.value();
    return {all.begin(), all.end()};
  }
  std::vector<std::optional<Revocation>> sound(count);
  for (Seat i = 0; i < count; ++i) {
    const Result<> alone = attempt([&] { pool.read_revocations(first + i, {&all[i], 1}); });
    if (alone.is(Errc::corrupt)) continue;
    alone.value();
    sound[i] = all[i];
  }
  if (count == pool.spec().seats && std::ranges::none_of(sound, &std::optional<Revocation>::has_value))
    together.value();
  return sound;
}

void unless_damaged(const std::function<void()>& revoke) {
  const Result<> asked = attempt(revoke);
  if (!asked.is(Errc::corrupt)) asked.value();
}

}  // namespace fablock::detail

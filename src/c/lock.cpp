// Locks and guards, for C.
#include <algorithm>

#include "c/boundary.hpp"

using namespace fablock;
using namespace fablock::c;

namespace {

int notice(std::span<fablock_guard* const> guards) {
  if (std::ranges::none_of(guards, fablock_dirty)) return 0;
  return report(EOWNERDEAD, "an earlier owner may have stopped halfway");
}

Guard& owned(fablock_guard* guard) {
  if (held(guard).shared())
    throw Error(Errc::invalid_argument, "a shared guard cannot change the dirty notice");
  return held(guard);
}

template <class Lock>
int lock_one(const fablock_domain* domain, fablock_guard** guard, Lock&& lock) {
  const int number = create(guard, "guard", [&]() -> Result<fablock_guard> {
    Result<Guard> locked = lock(*required(domain, "domain"));
    if (!locked) return locked.error();
    return fablock_guard{*std::move(locked), *domain};
  });
  return number != 0 ? number : notice({guard, 1});
}

}  // namespace

int fablock_lock(const fablock_domain* domain, fablock_guard** guard) {
  return fablock_timedlock(domain, FABLOCK_FOREVER, guard);
}

int fablock_trylock(const fablock_domain* domain, fablock_guard** guard) {
  return lock_one(domain, guard, [](const Domain& open) { return open.try_lock(); });
}

int fablock_timedlock(const fablock_domain* domain, int64_t timeout, fablock_guard** guard) {
  return lock_one(domain, guard, [&](const Domain& open) { return open.lock(after(timeout)); });
}

int fablock_lock_shared(const fablock_domain* domain, fablock_guard** guard) {
  return fablock_timedlock_shared(domain, FABLOCK_FOREVER, guard);
}

int fablock_trylock_shared(const fablock_domain* domain, fablock_guard** guard) {
  return lock_one(domain, guard, [](const Domain& open) { return open.try_lock_shared(); });
}

int fablock_timedlock_shared(const fablock_domain* domain, int64_t timeout, fablock_guard** guard) {
  return lock_one(domain, guard, [&](const Domain& open) { return open.lock_shared(after(timeout)); });
}

int fablock_lock_all(fablock_domain* const* domains, size_t count, int64_t timeout, fablock_guard** guards) {
  return boundary([&] {
    const auto handles = array(guards, count, "guards");
    std::ranges::fill(handles, nullptr);
    auto locked = lock_all(values<Domain>(domains, count, "domains"), after(timeout));
    if (!locked) return status(locked);

    // The caller gets none until all have been allocated.
    std::vector<std::unique_ptr<fablock_guard>> made;
    for (std::size_t i = 0; i < count; ++i)
      made.push_back(std::make_unique<fablock_guard>(fablock_guard{std::move((*locked)[i]), *domains[i]}));
    std::ranges::transform(made, handles.begin(), [](auto& guard) { return guard.release(); });
    return notice(handles);
  });
}

int fablock_consistent(fablock_guard* guard) {
  return boundary([&] {
    owned(guard).mark_clean();
    return 0;
  });
}

int fablock_pin(fablock_guard* guard) {
  return boundary([&] { return held(guard).pin(), 0; });
}

int fablock_inconsistent(fablock_guard* guard) {
  return boundary([&] {
    owned(guard).mark_dirty();
    return 0;
  });
}

int fablock_unlock(fablock_guard** guard) {
  return boundary([&] {
    const std::unique_ptr<fablock_guard> taken(std::exchange(*required(guard, "guard"), nullptr));
    return status(held(taken.get()).unlock());
  });
}

uint64_t fablock_epoch(const fablock_guard* guard) { return guard != nullptr ? guard->epoch() : 0; }

bool fablock_dirty(const fablock_guard* guard) { return guard != nullptr && guard->dirty(); }

bool fablock_shared(const fablock_guard* guard) { return guard != nullptr && guard->shared(); }

int fablock_check(fablock_guard* guard) {
  return boundary([&] { return status(held(guard).check()); });
}

int fablock_read(fablock_guard* guard, uint64_t offset, void* into, size_t size) {
  return boundary(
      [&] { return status(held(guard).read(offset, array(static_cast<std::byte*>(into), size, "into"))); });
}

int fablock_write(fablock_guard* guard, uint64_t offset, const void* bytes, size_t size) {
  return boundary([&] { return status(held(guard).write(offset, bytes_at(bytes, size, "bytes"))); });
}

#include "section.hpp"

#include <array>
#include <thread>
#include <vector>

#include "workload.hpp"

namespace audit {
namespace {

// Most words are left alone, so that a write that lands late stays to be seen.
bool stamp(const Owner& owner, std::uint64_t pass) {
  const std::size_t first = below(kBlockWords);
  const std::vector<std::uint64_t> words(1 + below(kBlockWords - first), owner.epoch * 4 + pass);
  const Call call("write",
                  {{"guard", owner.call}, {"first", first}, {"count", words.size()}, {"stamp", words[0]}});
  return call.end(owner.write(kBlockOffset + first * 8, std::as_bytes(std::span(words))));
}

bool check(const Owner& owner) {
  const Call call("check", {{"guard", owner.call}});
  return call.end(owner.check());
}

bool linger(const Owner& owner) {
  if (!one_in(16)) return true;
  std::this_thread::sleep_for(std::chrono::microseconds(below(2000)));
  return one_in(2) || check(owner);
}

}  // namespace

bool read_block(const Owner& owner) {
  std::array<std::uint64_t, kBlockWords> words{};
  const Call call("read", {{"guard", owner.call}});
  const std::string result = owner.read(kBlockOffset, std::as_writable_bytes(std::span(words)));
  return call.end(result, {{"words", words}});
}

Owner owner_of(fablock::Guard& guard, std::uint64_t call, std::function<void()> await_next_life) {
  return {.call = call,
          .epoch = guard.epoch(),
          .read = [&guard](auto offset, auto into) { return result_of(guard.read(offset, into)); },
          .write = [&guard](auto offset, auto bytes) { return result_of(guard.write(offset, bytes)); },
          .check = [&guard] { return result_of(guard.check()); },
          .await_next_life = std::move(await_next_life)};
}

void run_section(const Owner& owner) {
  if (read_block(owner) && stamp(owner, 1) && linger(owner) && stamp(owner, 2) && read_block(owner)) return;
  owner.await_next_life();
  stamp(owner, 3);
  read_block(owner);
  check(owner);
}

}  // namespace audit

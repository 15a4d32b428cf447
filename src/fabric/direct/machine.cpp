#include "fabric/direct/machine.hpp"

#include <bit>
#include <filesystem>
#include <set>

#include "platform/fail.hpp"
#include "platform/folder.hpp"
#include "platform/hash.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kNameBits = 24, kSignBits = 20;

// Each is a part of a hash, and is zero only for what is unknown.
struct Signs {
  std::uint64_t name : kNameBits;
  std::uint64_t firmware_id : kSignBits;
  std::uint64_t network_card : kSignBits;
};

std::uint64_t sign_of(const std::string& text, unsigned bits) {
  return text.empty() ? 0 : 1 + hash(std::span(text)) % ((1U << bits) - 1);
}

// Other interfaces, and addresses that were drawn at random or set by a program, may change with each boot.
std::string lowest_permanent_address() {
  std::set<std::string> addresses;
  std::error_code ignored;
  for (const fs::path& folder : files_in("/sys/class/net")) {
    if (fs::exists(folder / "device", ignored) && file_contents(folder / "addr_assign_type") == "0\n")
      addresses.insert(file_contents(folder / "address"));
  }
  return addresses.empty() ? "" : *addresses.begin();
}

}  // namespace

std::uint64_t Machine::word() const {
  return std::bit_cast<std::uint64_t>(
      Signs{sign_of(name, kNameBits), sign_of(firmware_id, kSignBits), sign_of(network_card, kSignBits)});
}

bool Machine::has_word(std::uint64_t stored) const {
  if (stored == hash(std::span(name))) return true;  // Up to format 4, a seat had only this.
  const auto ours = std::bit_cast<Signs>(word()), theirs = std::bit_cast<Signs>(stored);
  if (ours.name != theirs.name) return false;
  if (ours.firmware_id != 0 && theirs.firmware_id != 0) return ours.firmware_id == theirs.firmware_id;
  return ours.network_card == 0 || theirs.network_card == 0 || ours.network_card == theirs.network_card;
}

std::string name_of_this_machine() {
  return file_contents("/etc/machine-id") + system_platform().host_name();
}

Machine this_machine() {
  const unsigned before = looks_that_fell_short();
  Machine machine{name_of_this_machine(), file_contents("/sys/class/dmi/id/product_uuid"),
                  lowest_permanent_address()};
  if (looks_that_fell_short() != before)
    fail(Errc::system, "cannot identify this machine: Too many open files");
  return machine;
}

}  // namespace fablock::detail

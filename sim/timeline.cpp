#include "sim/timeline.hpp"

#include <fmt/format.h>

#include "fablock/error.hpp"
#include "lock/slot.hpp"
#include "region/line_kinds.hpp"
#include "sim/memory.hpp"

namespace fablock::sim {
namespace {

using detail::DomainLines;
using detail::Layout;
using detail::SeatLines;

// A fabric whose every line is the same one, for decoding it with the library's own code.
class OneLine final : public detail::Fabric {
 public:
  explicit OneLine(const Line& contents) : contents_(contents) {}

  void load(Address /*address*/, std::span<std::byte> into) override {
    std::ranges::copy(std::as_bytes(std::span(contents_)).first(into.size()), into.begin());
  }
  void store(Address /*address*/, std::span<const std::byte> /*bytes*/) override {}
  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address /*address*/, std::size_t /*size*/) override {}
  void fence() override {}
  void complete() override {}

 private:
  Line contents_;
};

std::string describe_domain_line(const Layout& layout, Address line) {
  const auto [index, at] = detail::place_in_domain(layout, line);
  constexpr std::array kNames{"record", "claim", "door", "bell"};
  if (at < kNames.size()) return fmt::format("domain {} {}", index, kNames.at(at));
  if (at < DomainLines::kFixedLines) return fmt::format("domain {} column[{}]", index, at - kNames.size());
  const std::uint64_t slot = at - DomainLines::kFixedLines;
  if (slot < layout.seats()) return fmt::format("domain {} slot[{}]", index, slot);
  return fmt::format("domain {} spare[{}]", index, slot - layout.seats());
}

std::string describe_record(const detail::Record& record) {
  return fmt::format("epoch {} {} seat {} request {}{}{}{} cursor {} cargo {:#x}", record.epoch,
                     record.owned ? "owned by" : "free after", record.seat, record.request,
                     record.dirty ? " dirty" : "", record.biased ? " biased" : "",
                     record.shared ? " shared" : "", record.cursor, record.cargo.value);
}

std::string describe_slot(const detail::Slot& slot) {
  return fmt::format("life {} request {}{}{}{}{}{}{}{} epoch {}", slot.life, slot.request,
                     slot.waiting() ? " waiting" : "",
                     slot.entry == detail::Entry::claiming ? " claiming" : "",
                     slot.entry == detail::Entry::dashing ? " dashing" : "",
                     slot.inherited ? " inherited" : "", slot.repairing ? " repairing" : "",
                     slot.reading ? " reading" : "", slot.is_harmless() ? " harmless" : "", slot.epoch);
}

std::string describe_cell(std::string_view name, const detail::Bits& payload) {
  if (name.ends_with("record")) return describe_record(detail::unpack<detail::Record>(payload));
  if (name.find("slot") != std::string_view::npos)
    return describe_slot(detail::unpack<detail::Slot>(payload));
  return fmt::format("cell {:x}", fmt::join(payload, " "));
}

// Beats would crowd out everything else.
bool is_routine(const Thread& thread, Address line) {
  constexpr Address kSeatBytes = SeatLines::kCount * kLineBytes;
  const bool beat = line % kSeatBytes == Layout::seat(0).beat() % kSeatBytes;
  return thread.name == "fablock-beat" && (beat || line == Layout::roster_bell());
}

std::string describe_contents(const Layout& layout, Address line, const Line& contents) {
  if (std::ranges::count(std::span(contents).subspan(1), 0) == std::ssize(contents) - 1) {
    return fmt::format("{:#x}", contents[0]);
  }
  try {
    OneLine fabric(contents);
    detail::Cell cell(line, layout.salt());
    const detail::Bits payload = cell.read(fabric);
    return describe_cell(describe_line(layout, line), payload) + (cell.torn() ? " (torn)" : "");
  } catch (const Error&) {
    return fmt::format("{:x}", fmt::join(contents, " "));  // Not a cell.
  }
}

}  // namespace

std::string describe_line(const Layout& layout, Address line) {
  if (line % layout.stripe_bytes() >= layout.table_bytes()) return fmt::format("data {:#x}", line);
  if (line >= layout.domain(0).base) return describe_domain_line(layout, line);
  if (line >= layout.entry(0)) {
    const std::uint64_t at = (line - layout.entry(0)) / kLineBytes;
    return fmt::format("entry {}[{}]", at / Layout::kEntryLines, at % Layout::kEntryLines);
  }
  if (line >= layout.bucket(0)) return fmt::format("bucket {}", (line - layout.bucket(0)) / kLineBytes);
  if (line >= Layout::seat(0).base) {
    const std::uint64_t at = (line - Layout::seat(0).base) / kLineBytes;
    constexpr std::array<const char*, SeatLines::kCount> kNames{"claim", "door", "beat", "identity", "swept"};
    return fmt::format("seat {} {}", at / SeatLines::kCount, kNames.at(at % SeatLines::kCount));
  }
  if (line >= Layout::catalogue(0))
    return fmt::format("catalogue[{}]", (line - Layout::catalogue(0)) / kLineBytes);
  return line == Layout::header() ? "header" : "roster bell";
}

void Timeline::add(std::uint32_t process, std::string text) {
  if (!enabled()) return;
  if (events_.size() == capacity_) events_.pop_front();
  events_.push_back({scheduler_.now(), process, &scheduler_.current(), std::move(text)});
}

void Timeline::add(std::uint32_t process, std::string text, Address line, const Line& contents) {
  if (!enabled() || is_routine(scheduler_.current(), line)) return;
  add(process, std::move(text));
  events_.back().line = line;
  events_.back().contents = contents;
}

std::string Timeline::render(const std::optional<Layout>& layout) const {
  std::string out;
  for (const Event& event : events_) {
    const std::chrono::duration<double, std::micro> at = event.time - Scheduler::kStart;
    const std::string who = event.process == kNoProcess ? "" : fmt::format("p{}", event.process);
    out += fmt::format("{:12.3f} us {:5} {:15} {}", at.count(), who, event.thread->name, event.text);
    if (event.line && layout) {
      out += fmt::format(" {}: {}", describe_line(*layout, *event.line),
                         describe_contents(*layout, *event.line, event.contents));
    } else if (event.line) {
      out += fmt::format(" {:#x}: {:x}", *event.line, fmt::join(event.contents, " "));
    }
    out += '\n';
  }
  return out;
}

}  // namespace fablock::sim

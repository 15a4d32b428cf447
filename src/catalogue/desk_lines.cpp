#include "catalogue/desk_lines.hpp"

#include <cstring>

#include "catalogue/mailbox_map.hpp"
#include "catalogue/offer_space.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMostNames = 64;
constexpr std::uint64_t kDataset = 1, kDense = 2, kHasLimits = 4;

enum TermsWord : std::size_t { kTicket, kLife, kNames, kFlags, kBytes, kAge, kWantedSize };
enum AnswerWord : std::size_t { kVerdict, kIndex, kGeneration, kAddress, kSize, kOrigin, kKind };

}  // namespace

bool DeskLines::fit(const Layout& layout) { return layout.seats() > 1 && wanted_offer_bytes(layout) != 0; }

// It takes the place of the rings from seat 0 to the others, which nothing has used since format 5.
DeskLines::DeskLines(const Layout& layout, const Extent& reserved) : layout_(layout) {
  const MailboxMap mailboxes(layout, {reserved.address, wanted_offer_bytes(layout)}, {});
  start_ = mailboxes.ring(1, 0);
  const std::uint64_t lines_of_a_seat = (mailboxes.ring(0, 1) - start_) / kLineBytes / layout.seats();
  capacity_ = static_cast<std::uint32_t>(std::min((lines_of_a_seat - 1) / 3, kMostNames));
}

Line DeskLines::sealed(Line line, std::uint64_t seed) const {
  line.back() = hash(std::span(line).first(line.size() - 1), layout_.salt() + seed);
  return line;
}

std::optional<DeskRequest> DeskLines::decode_request(const Line& line) const {
  if (line[kNames] == 0 || line[kNames] > capacity_ || line != sealed(line, line[kTicket])) return {};
  return DeskRequest{line[kTicket], static_cast<Life>(line[kLife]), static_cast<std::uint32_t>(line[kNames])};
}

DeskItem DeskLines::encode_item(const DeskRequest& request, std::uint32_t number,
                                const Creation& creation) const {
  const DomainEntry& entry = creation.entry;
  const NewLimits limits = creation.limits.value_or(NewLimits{});
  const std::uint64_t flags = (entry.dataset ? kDataset : 0) | (creation.limits ? kHasLimits : 0);
  const Line terms{request.ticket, request.life,         request.names,    flags,
                   limits.bytes,   limits.age_in_micros, entry.extent.size};
  Line name{};
  std::memcpy(name.data(), entry.name.data(), entry.name.size());
  return {sealed(terms, request.ticket + number), sealed(name, request.ticket + number)};
}

std::optional<Creation> DeskLines::decode_item(DeskTicket ticket, std::uint32_t number,
                                               const DeskItem& item) const {
  const auto& [terms, name_line] = item;
  if (terms != sealed(terms, ticket + number) || name_line != sealed(name_line, ticket + number)) return {};
  const std::string_view padded(reinterpret_cast<const char*>(name_line.data()), kMaxNameLength);
  Creation creation{{.name = std::string(padded.substr(0, padded.find('\0'))),
                     .extent = {.size = terms[kWantedSize]},
                     .dataset = (terms[kFlags] & kDataset) != 0}};
  if (!attempt([&] { check_name(creation.entry.name); })) return {};
  if ((terms[kFlags] & kHasLimits) != 0) creation.limits = {terms[kBytes], terms[kAge]};
  return creation;
}

Line DeskLines::encode_answer(DeskTicket ticket, std::uint32_t number, DeskVerdict verdict,
                              const DomainEntry& entry) const {
  return sealed(
      {static_cast<std::uint64_t>(verdict), entry.index, entry.generation, entry.extent.address,
       entry.extent.size, entry.origin, (entry.dataset ? kDataset : 0) | (entry.framing.dense ? kDense : 0)},
      ticket + number);
}

std::optional<DeskVerdict> DeskLines::decode_answer(DeskTicket ticket, std::uint32_t number, const Line& line,
                                                    DomainEntry& entry) const {
  if (line != sealed(line, ticket + number)) return {};
  const auto verdict = static_cast<DeskVerdict>(line[kVerdict]);
  if (verdict != DeskVerdict::exists && verdict != DeskVerdict::made_with_limits) return verdict;
  entry.index = static_cast<DomainIndex>(line[kIndex]);
  entry.generation = line[kGeneration];
  entry.extent = {line[kAddress], line[kSize]};
  entry.origin = line[kOrigin];
  entry.dataset = (line[kKind] & kDataset) != 0;
  entry.framing = {.dense = (line[kKind] & kDense) != 0};
  return verdict;
}

}  // namespace fablock::detail

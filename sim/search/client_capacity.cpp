#include "capacity/backup.hpp"
#include "capacity/copy_ahead.hpp"
#include "column/annex.hpp"
#include "column/offsets.hpp"
#include "fabric/lines.hpp"
#include "sim/search/stage.hpp"
#include "table/assemble.hpp"
#include "table/open_domain.hpp"

namespace fablock::sim {
namespace {

using detail::Fabric;

// Stands in for a backup's file.
class Image final : public detail::Pool {
 public:
  explicit Image(const detail::PoolSpec& spec) : spec_(spec) {}

  const detail::PoolSpec& spec() const override { return spec_; }
  detail::Costs costs() const override { return {}; }
  std::unique_ptr<Fabric> attach(Seat /*seat*/, Life /*life*/) override { return nullptr; }
  std::unique_ptr<Fabric> observe() override { return administer(); }
  std::unique_ptr<Fabric> administer() override { return std::make_unique<Port>(lines_); }
  void revoke(Seat /*seat*/, detail::Revocation /*revocation*/) override {}
  void read_revocations(Seat /*first*/, std::span<detail::Revocation> /*into*/) override {}

 private:
  using Lines = std::unordered_map<Address, std::array<std::byte, kLineBytes>>;

  struct Port final : Fabric {
    explicit Port(Lines& lines) : lines(lines) {}

    void load(Address address, std::span<std::byte> into) override {
      detail::for_each_part<kLineBytes>(address, into, [&](Address line, std::size_t offset, auto part) {
        std::copy_n(&lines[line][offset], part.size(), part.begin());
      });
    }
    void store(Address address, Bytes from) override {
      detail::for_each_part<kLineBytes>(address, from, [&](Address line, std::size_t offset, auto part) {
        std::ranges::copy(part, &lines[line][offset]);
      });
    }
    // A file has holes for the terabytes that a region for servers sets aside.
    void discard(Address address, std::uint64_t size) override {
      if (size / kLineBytes <= lines.size() || (address | size) % kLineBytes != 0)
        return Fabric::discard(address, size);
      std::erase_if(lines, [&](const auto& line) { return line.first - address < size; });
    }
    void flush(Address /*address*/, std::size_t /*size*/) override {}
    void invalidate(Address /*address*/, std::size_t /*size*/) override {}
    void fence() override {}
    void complete() override {}

    Lines& lines;
  };

  detail::PoolSpec spec_;
  Lines lines_;
};

std::vector<SourceInfo> sources_in(const detail::Ring& ring) {
  std::vector<SourceInfo> found;
  if (!ring.read_head_line().has_annex) return found;
  const detail::SourceTable table(ring, annex_of(ring).sources);
  const detail::SourceRecords records = table.read_records();
  const std::vector<std::string> names = table.verified_names(records);
  const Bounds bounds = bounds_unlocked(ring);
  const detail::LastStamps stamps = find_last_stamps(ring, bounds, bounds.tail, records);
  for (detail::SourceSlot slot = 0; slot < records.size(); ++slot) {
    const detail::SourceRecord record = stamps.advance(slot, records[slot].value());
    if (record.in_use()) found.push_back({names[slot], record.offset});
  }
  return found;
}

void judge_backup(Stage& stage, Fabric& copy, const BackedUp& done, std::span<const Position> known_tails,
                  std::size_t since) {
  const detail::Layout& layout = stage.world.layout();
  for (const std::string& fault : check_catalogue(copy, layout)) stage.checker.fail("in a backup, " + fault);
  std::vector<Rows> columns;
  for (std::uint32_t column = 0; column < stage.setting.columns; ++column) {
    const detail::DomainEntry entry = find_domain(copy, layout, Stage::column_name(column)).value();
    columns.push_back(detail::read_unlocked({copy, layout, entry}, {}));
    stage.rows.observe(column, columns.back(), known_tails[column]);
    stage.sources.backed_up(entry.name, sources_in({copy, layout, entry}), columns.back().next);
  }
  stage.rows.backed_up(columns);
  for (std::uint32_t plain = 0; plain < stage.setting.plain_domains; ++plain) {
    const detail::DomainEntry entry = find_domain(copy, layout, Stage::plain_name(plain)).value();
    Witness::Words words;
    copy.load(entry.extent.address, std::as_writable_bytes(std::span(words)));
    if (std::ranges::count(done.held, entry.name) == 0)
      stage.witness.backed_up({entry.index, entry.generation}, words, since);
  }
}

}  // namespace

void Client::back_up() {
  join();
  const Table table = session()->table;
  detail::Peer& peer = detail::Access::peer(table);
  std::vector<Position> known_tails;
  for (ColumnId column = 0; column < stage_.setting.columns; ++column)
    known_tails.push_back(stage_.rows.known_tail(column));
  const std::size_t since = stage_.witness.now();
  Image image(peer.pool().spec());
  format_table(image, peer.layout(), detail::default_protocol(), {});
  const std::uint64_t bytes_in_pause = since % 2 * detail::kBytesInPause;
  const Result<BackedUp> done =
      peer.call([&] { return back_up_table(peer, image, detail::kNever, bytes_in_pause); });
  if (!succeeded(done, {Errc::timeout})) return;
  const Result<> read =
      detail::attempt([&] { judge_backup(stage_, *image.observe(), *done, known_tails, since); });
  if (!read) stage_.checker.fail(std::string("in a backup, ") + read.error().what());
}

// By about a bank, so that those who join afterwards often sit in seats that others have not heard of.
void Client::resize() {
  constexpr std::uint32_t kMostPeers = 160;
  join();
  const Table table = session()->table;
  const Result<RegionSize> before = table.resize({});
  if (!succeeded(before) || before->peers >= kMostPeers) return;
  const RegionSize wanted{.peers = before->peers + 1 + static_cast<std::uint32_t>(world_.random(32))};
  const Result<RegionSize> after = table.resize(wanted);
  if (succeeded(after) && after->peers < wanted.peers)
    stage_.checker.fail("the quota of peers has not risen");
}

// By a little, so that columns still fill, and many growths fit in a run.
void Client::grow_domain(const Domain& domain) {
  const std::uint64_t size = std::min(domain.size() + 1 + world_.random(kDomainBytes / 2), 8 * kDomainBytes);
  if (world_.random(2) == 0) {
    const Deadline deadline = pick_deadline();
    // These columns are small, so the size from which rows are copied ahead is too.
    const Result<> grown = world_.random(4) == 0
                               ? domain.grow(size, deadline)
                               : detail::grow_copying_ahead(domain, size, deadline, world_.random(256));
    if (!changed(grown, deadline, {Errc::timeout, Errc::deleted})) return;
  } else {
    std::optional<Guard> guard = take(domain, pick_deadline());
    if (!guard || !succeeded(guard->grow(size))) return;
    if (!domain.name().starts_with("column")) use_and_unlock(domain, std::move(guard));
  }
  if (domain.size() < size) stage_.checker.fail("'" + domain.name() + "' has not grown");
}

void Client::grow_column() { grow_domain(open(Stage::column_name(pick_column()))); }

void Client::grow_plain() {
  const std::shared_ptr<Session> mine = session();
  const bool passing = stage_.setting.passing_names != 0 && world_.random(3) == 0;
  const auto found = passing ? mine->domains.find(pick_passing()) : mine->domains.end();
  grow_domain(found != mine->domains.end() ? Domain(found->second) : open(pick_plain()));
}

}  // namespace fablock::sim

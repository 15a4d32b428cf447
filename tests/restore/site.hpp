// A simulated region, which tests damage and restore.
#pragma once

#include "catalogue/column_lines.hpp"
#include "catalogue/lines.hpp"
#include "fablock/raw.hpp"
#include "membership/join.hpp"
#include "restore/restore.hpp"
#include "tests/column/scene.hpp"
#include "tests/restore/watched_pool.hpp"
#include "tests/source/feeding.hpp"

namespace fablock::test {

using detail::Address;
using detail::kLineBytes;
using detail::text;
using Image = std::vector<std::byte>;

inline constexpr FormatOptions kShape{
    .peers = 3, .domains = 10, .size = 1 << 19, .dead_after = 10s, .stripes = 2};

// What lies outside the region, and so outlasts a restore.
struct Outside final : detail::RestoreNotes {
  detail::Recalled recall(std::uint64_t) override { return {floors, true}; }
  void keep(std::uint64_t, const detail::Floors& kept) override { floors = kept; }

  detail::Floors floors;
  std::set<std::string> saved, losses;
};

class Site : public Scene {
 public:
  // Any other shape must have the same peers.
  explicit Site(const FormatOptions& shape = kShape) : Scene(1, shape) {}

  Image copy() { return copy(0, world.layout().geometry().size); }
  Image copy(Address from, std::uint64_t size) {
    Image image(size);
    world.memory().load(from, image);
    return image;
  }
  void put_back(const Image& image) { put_back(image, 0, image.size()); }
  void put_back(const Image& image, Address from, std::uint64_t size) {
    world.memory().store(from, std::span(image).subspan(from, size));
  }
  void put_back_stripe(const Image& image, std::uint32_t stripe) {
    put_back(image, stripe * world.layout().stripe_bytes(), world.layout().stripe_bytes());
  }
  void flip(Address line, std::initializer_list<unsigned> bits) {
    Image bytes = copy(line, kLineBytes);
    for (const unsigned bit : bits) bytes[bit / 8] ^= std::byte{1} << bit % 8;
    world.memory().store(line, bytes);
  }
  void zero(Address line) { world.memory().store(line, Image(kLineBytes)); }
  detail::DomainLines lines(std::string_view name) { return world.layout().domain(entry(name).index); }

  // Its death comes just before it writes that line.
  void crash_at(Peer& peer, Address line, const std::function<void()>& body) {
    peer.process.before_write(line, [&] { peer.process.kill(sim::Fate::lost); });
    const auto task = peer.process.async(body);
    world.run_until([&] { return task.done(); });
    ASSERT_FALSE(peer.process.alive());
  }

  void end_every_life() {
    for (std::uint32_t number = 0; number < processes_; ++number) world.process(number).kill();
    for (detail::Seat seat = 0; seat < kShape.peers; ++seat)
      world.revoke(seat, detail::next_life(world.revoked_through(seat)).value());
    world.run_for(1ms);
  }
  Peer& join() { return ++processes_, Scene::join(); }

  // `before_write` may kill the process. False if it did.
  bool restore(
      const std::function<void(sim::Process&, Address)>& before_write = {},
      const std::function<void()>& synced = [] {}) {
    sim::Process& process = world.start_process(100 + processes_++);
    if (before_write) {
      world.on_step([&process, before_write](sim::Process& stepping, const sim::Step& step) {
        if (&stepping == &process && step.kind == sim::Step::write) before_write(process, step.address);
      });
    }
    const auto save = [&](std::span<const detail::TakenRow> rows) {
      process.stop_if_dead();
      for (const detail::TakenRow& row : rows)
        outside.saved.insert(row.domain + ": " + as_text(row.contents));
    };
    const auto note = [&](std::uint64_t, std::span<const detail::Loss> losses) {
      process.stop_if_dead();
      for (const detail::Loss& loss : losses)
        outside.losses.insert(without_numbers(loss.domain + ": " + loss.what));
    };
    auto task = process.async([&] {
      const std::shared_ptr<detail::Pool> pool = process.pool();
      WatchedPool watched(*pool, [&](detail::AddressRange) { synced(); });
      restore_table(process.platform(), watched, outside, {.save = save, .note = note});
    });
    world.run_until([&] { return task.done(); });
    if (process.alive()) task.get();
    return process.alive();
  }

  // All that a peer can learn of the domains and of the tokens.
  Texts contents() {
    Texts found = faults();
    const Table table = join().table;
    const auto settle_all = [&] {
      for (const Token& token : tokens) {
        const Result<Outcome> outcome = settle(table, token);
        found.push_back(!outcome                         ? "unsettled"
                        : *outcome == Outcome::committed ? "committed"
                                                         : "not committed");
      }
    };
    settle_all();
    for (const detail::DomainEntry& entry : list_domains(world.memory(), world.layout()))
      found.push_back(text(entry.name, " of ", entry.extent.size, ":", use(table, entry)));
    settle_all();
    return found;
  }

  Outside outside;
  std::vector<Token> tokens;

 private:
  // A second run's gap is further on.
  static std::string without_numbers(std::string loss) {
    std::erase_if(loss, [](char letter) { return std::isdigit(letter) != 0; });
    return loss;
  }

  std::string use(const Table& table, const detail::DomainEntry& entry) const {
    std::string found;
    if (entry.dataset) {
      const Dataset dataset = samples(table, 0, entry.name);
      for (const auto& [row, id] : sim::read_samples(dataset.snapshot().value()).value())
        found += text(' ', id, row == RowNumber(id) ? "" : "*");
      for (const auto& [name, offset] : dataset.sources().value())
        found += text(" (", name, " at ", offset, ')');
      // Each look-up follows the blocks' links.
      for (RowNumber row = 0; row < 400; row += 25)
        EXPECT_FALSE(dataset.snapshot({.from = row}).is(Errc::corrupt));
      return found;
    }
    Guard guard = table.find(entry.name)->lock().value();
    EXPECT_TRUE(guard.dirty());
    EXPECT_GT(guard.epoch(), outside.floors.epoch);
    std::array<std::byte, 8> start{};
    const Result<Rows> rows = read_rows(guard, {});
    if (rows && rows->next == entry.origin) guard.read(0, start).value();
    if (const Receipt added = append(guard, bytes("new"))) {
      EXPECT_THAT(start, testing::Each(std::byte{0})) << entry.name << " was never written";
      EXPECT_GE(added.position, outside.floors.position);
      const auto read = [&](const Range& range) { return read_rows(guard, range); };
      for (const std::string& row : read_to_the_end(read, {.skip_damage = true})) found += ' ' + row;
      truncate(guard).value();
      return found;
    }
    found.resize(8);
    guard.read(0, std::as_writable_bytes(std::span(found))).value();
    return " bytes " + found.substr(0, found.find('\0'));
  }

  std::uint32_t processes_ = 0;
};

}  // namespace fablock::test

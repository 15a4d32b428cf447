// One life's direct access. Another process can stop it only by ending this one, but this one can close it.
//
// A repair life has no `presence`, since it shares its peer's seat. It shows each store and then looks for a
// request, and a revoker does the reverse. So any host can stop it between two stores, and spare the process.
// Its own host can do so within a store too: see StalledRepairs.
#pragma once

#include "fabric/direct/direct_fabric.hpp"
#include "fabric/direct/host_board.hpp"
#include "fabric/file/presence.hpp"

namespace fablock::detail {

class SeatedFabric final : public DirectFabric {
 public:
  SeatedFabric(const PoolFile& file, const HostBoard& board, Seat seat, Life life,
               std::unique_ptr<Presence> presence);
  SeatedFabric(const SeatedFabric&) = delete;
  ~SeatedFabric() override;

  void store(Address address, std::span<const std::byte> bytes) override;
  void post_all(std::span<const Post> posts) override;
  void flush(Address address, std::size_t size) override;
  void complete() override;
  void discard(Address address, std::uint64_t size) override;
  void expedite() override;

  // Whether this process has no store under way for that seat's lives up to `through`. Ask it after posting
  // the request to revoke.
  static bool quiet(const PoolFile& file, Seat seat, Life through);
  // Once the file's mapping is lost: shows that its lives can store no more, so that nobody kills for them.
  static void withdraw_from(const PoolFile& file);
  // Whether this process has attached that life, and still has it.
  static bool is_here(const PoolFile& file, Seat seat, Life life);

 private:
  void check_access() override;
  bool is_repair_life() const { return presence_ == nullptr; }
  bool closed();
  // Gives how many of the first it has made. None may be over OpenStores::kMostBytes.
  std::size_t store_some(std::span<const Post> posts);
  void store_for_repair(Address line, std::byte* to, std::span<const std::byte> part);
  void store_until_closed(std::byte* to, std::span<const std::byte> words);

  const PoolFile& file_;
  const HostBoard& board_;
  const Seat seat_;
  const Life life_;
  const std::unique_ptr<Presence> presence_;
  std::atomic<std::uint32_t> stores_under_way_ = 0;
  std::atomic<bool> closed_ = false;
};

}  // namespace fablock::detail

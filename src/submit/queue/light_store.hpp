// Finds the columns that have light rows, and keeps spare rows and columns, so that a steady stream of rows
// allocates nothing. Its size follows the rows in flight, and not the number of columns.
#pragma once

#include <boost/intrusive/unordered_set.hpp>

#include "submit/queue_lock.hpp"

namespace fablock::detail {

// The queue's mutex guards it.
class LightStore {
 public:
  // It keeps so many more spares of each kind than are in use, since a tick's rows all end at once.
  static constexpr std::size_t kMostSpares = 4096;

  LightStore() = default;
  LightStore(const LightStore&) = delete;
  ~LightStore();

  std::size_t size() const { return columns_.size(); }
  LightColumn* find(const OpenDomain& open);
  std::vector<LightColumn*> all();

  // A blank column, which stays a spare until add_spare_column() takes it. Only the first can fail.
  LightColumn& spare_column();
  void add_spare_column();
  // For one that has no rows and no turn left.
  void remove(LightColumn& column);
  // The columns that have been removed while they kept a domain. The result must outlive the lock, since the
  // end of a domain may call the platform.
  class Chain;
  Chain take_keepers();

  // A row that nothing else owns.
  std::shared_ptr<LightRow> new_row(std::enable_shared_from_this<Submitter>& submitter);
  // Takes a row that has left its column.
  void keep(Lock& lock, std::shared_ptr<LightRow> row, std::size_t on_their_way);
  // For a peer whose rows have stopped. At its close the spare rows would keep the submitter for ever.
  void drop_spares(Lock& lock);

  // Columns that own each other. It frees them one by one, since a long chain would overflow the stack.
  class Chain {
   public:
    Chain() = default;
    Chain(Chain&& other) noexcept { swap(other); }
    ~Chain() {
      while (first_) pop();
    }

    void swap(Chain& other) noexcept { std::swap(first_, other.first_), std::swap(size_, other.size_); }
    std::size_t size() const { return size_; }
    LightColumn* front() const { return first_.get(); }
    void push(std::unique_ptr<LightColumn> column);
    std::unique_ptr<LightColumn> pop();

   private:
    std::unique_ptr<LightColumn> first_;
    std::size_t size_ = 0;
  };

 private:
  struct Key {
    using type = const OpenDomain*;
    type operator()(const LightColumn& column) const { return column.open; }
  };
  struct Hash {
    std::size_t operator()(const OpenDomain* open) const {
      constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
      return std::hash<const OpenDomain*>()(open) * kGoldenRatio >> 32;
    }
  };
  using Columns =
      boost::intrusive::unordered_set<LightColumn, boost::intrusive::key_of_value<Key>,
                                      boost::intrusive::hash<Hash>, boost::intrusive::power_2_buckets<true>>;
  using Buckets = std::vector<Columns::bucket_type>;
  static constexpr std::size_t kLeastBuckets = 2048;

  // With none, it goes back to `first_buckets_`.
  void use_buckets(Buckets more);
  std::shared_ptr<LightRow> take_spare_row();

  Buckets first_buckets_{kLeastBuckets}, more_buckets_;
  Columns columns_{Columns::bucket_traits(first_buckets_.data(), kLeastBuckets)};  // It owns them.
  Chain spare_columns_, keepers_;
  std::shared_ptr<LightRow> spare_rows_;  // The latest, which is likeliest to be in the cache, is first.
  std::size_t spare_row_count_ = 0;
};

}  // namespace fablock::detail

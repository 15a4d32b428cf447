// Takes away the atomicity that a server gives a run by accident, since the protocol promises only a word's.
//
// It stands in front of each stripe's server, and passes every run on a word at a time: an access's words in
// any order, and with other clients' in between.
#pragma once

#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "tests/server/raw_channel.hpp"

namespace fablock::test {

class Interleaver {
 public:
  // The servers must have no secret, and must stay up.
  explicit Interleaver(const std::string& url);
  ~Interleaver();

  const std::string& url() const { return url_; }

 private:
  class Relay;

  // The server numbers the pieces, so the client's own numbers are kept here.
  struct Stream {
    std::mutex mutex;
    std::uint64_t pieces = 0;
    std::map<std::uint64_t, detail::word::Bytes> replies;
  };

  void accept(asio::ip::tcp::acceptor& door, const std::string& server);

  std::string url_;
  std::mutex mutex_;
  std::map<std::pair<std::uint32_t, std::uint64_t>, Stream> streams_;
  std::list<asio::ip::tcp::acceptor> doors_;
  std::list<std::unique_ptr<Relay>> relays_;
  std::vector<std::jthread> doormen_;
};

}  // namespace fablock::test

#include "nats/connection.hpp"

#include <thread>

#include "platform/fail.hpp"

namespace fablock::bench::nats {
namespace {

using Clock = std::chrono::steady_clock;

auto keep_trying(Duration patience, auto&& call) {
  for (const Time give_up = Clock::now() + patience;;
       std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    auto result = detail::attempt(call);
    if (result || Clock::now() > give_up) return std::move(result).value();
  }
}

}  // namespace

void check(natsStatus status) {
  if (status == NATS_OK) return;
  const char* const cause = nats_GetLastError(nullptr);
  detail::fail(Errc::unavailable, "NATS: ", cause != nullptr ? cause : natsStatus_GetText(status));
}

Connection::Connection(const std::string& address, const std::string& token, Duration patience)
    : patience_(patience) {
  const Owned<natsOptions> options = make(natsOptions_Create);
  check(natsOptions_SetURL(options.get(), ("nats://" + address).c_str()));
  check(natsOptions_SetSendAsap(options.get(), true));
  if (!token.empty()) check(natsOptions_SetToken(options.get(), token.c_str()));
  connection_ = keep_trying(patience, [&] { return make(natsConnection_Connect, options.get()); });
  streams_ = make(natsConnection_JetStream, get(), nullptr);
}

std::string Connection::provide_stream(const std::string& name, std::size_t replicas) const {
  const std::string pattern = name + ".*";
  const char* subjects = pattern.c_str();
  jsStreamConfig config;
  jsStreamConfig_Init(&config);
  config.Name = name.c_str();
  config.Subjects = &subjects;
  config.SubjectsLen = 1;
  config.Storage = js_FileStorage;
  config.Replicas = static_cast<std::int64_t>(replicas);
  // A request that comes before the cluster has a leader is never answered.
  jsOptions brief;
  jsOptions_Init(&brief);
  brief.Wait = 1000;
  return keep_trying(patience_, [&] {
    const Owned<jsStreamInfo> made = make(js_AddStream, streams(), &config, &brief, nullptr);
    if (replicas == 1) return std::string();
    if (made->Cluster == nullptr || made->Cluster->Leader == nullptr) {
      detail::fail(Errc::unavailable, "the stream ", name, " has no leader");
    }
    return std::string(made->Cluster->Leader);
  });
}

Owned<jsStreamInfo> Connection::info(const std::string& stream) const {
  return keep_trying(patience_,
                     [&] { return make(js_GetStreamInfo, streams(), stream.c_str(), nullptr, nullptr); });
}

}  // namespace fablock::bench::nats

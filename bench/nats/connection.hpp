// One connection to a NATS server with JetStream, through the C client. Any failure throws.
#pragma once

#include <nats/nats.h>

#include <memory>
#include <string>

#include "settings.hpp"

namespace fablock::bench::nats {

struct Destroy {
  void operator()(natsOptions* options) const { natsOptions_Destroy(options); }
  void operator()(natsConnection* connection) const { natsConnection_Destroy(connection); }
  void operator()(natsSubscription* subscription) const { natsSubscription_Destroy(subscription); }
  void operator()(natsMsg* message) const { natsMsg_Destroy(message); }
  void operator()(jsCtx* context) const { jsCtx_Destroy(context); }
  void operator()(jsStreamInfo* info) const { jsStreamInfo_Destroy(info); }
  void operator()(jsPubAck* acknowledgement) const { jsPubAck_Destroy(acknowledgement); }
  void operator()(jsMsgMetaData* data) const { jsMsgMetaData_Destroy(data); }
};
template <class T>
using Owned = std::unique_ptr<T, Destroy>;

void check(natsStatus status);

// Calls one of the client's functions that make something, and give it through their first argument.
template <class T, class... Parameters, class... Arguments>
Owned<T> make(natsStatus (*function)(T**, Parameters...), Arguments... arguments) {
  T* made = nullptr;
  check(function(&made, arguments...));
  return Owned<T>(made);
}

inline std::string_view contents(const natsMsg& message) {
  return {natsMsg_GetData(&message), static_cast<std::size_t>(natsMsg_GetDataLength(&message))};
}

class Connection {
 public:
  // It waits for the server to come up. `address` is HOST:PORT.
  Connection(const std::string& address, const std::string& token, Duration patience);

  natsConnection* get() const { return connection_.get(); }
  jsCtx* streams() const { return streams_.get(); }

  // A stream on disk for the subjects under its name, unless it is there. This waits for the cluster to form,
  // and gives the name of the server that leads the stream, which is empty if it has one replica.
  std::string provide_stream(const std::string& name, std::size_t replicas) const;
  Owned<jsStreamInfo> info(const std::string& stream) const;

 private:
  Duration patience_;
  Owned<natsConnection> connection_;
  Owned<jsCtx> streams_;
};

}  // namespace fablock::bench::nats

// The client's record: a line of JSON before each call and another after it. audit/record.py reads it.
//
// Each line is with the kernel before the client goes on, so SIGKILL can lose a result but never a call.
#pragma once

#include <cstdint>
#include <fablock/error.hpp>
#include <nlohmann/json.hpp>
#include <string>

namespace audit {

using Json = nlohmann::json;

// Starts the record, and a thread that notes when this process was kept from running.
void start_record(const std::string& path, const std::string& interface, const std::string& host);

class Call {
 public:
  Call(const char* operation, Json arguments);

  std::uint64_t number() const { return number_; }
  // Notes the time of a step on the way.
  void mark(const char* step) const;
  // Gives whether the result is "ok".
  bool end(const std::string& result, Json outputs = Json::object()) const;

 private:
  std::uint64_t number_;
};

// A word that no other call of any client gets.
std::string unique_word();

template <class T>
std::string result_of(const fablock::Result<T>& result) {
  return result ? "ok" : std::string(fablock::name(result.error().code()));
}

}  // namespace audit

// Standard output and error, and how figures are written for people.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace fablock::cli {

using Json = nlohmann::ordered_json;

// Call it when a read or a write has failed. If the descriptor was only not ready, as a non-blocking one may
// be, it waits for that event of poll(2) and gives true.
bool wait_if_unready(int descriptor, short event);

// Writes at once. Fails if the bytes cannot be written, as on a full disk.
void print(std::string_view bytes);
// The same to any descriptor, which `what` names.
void write_to(int descriptor, std::string_view bytes, std::string_view what);
// On one line. Bytes that are not UTF-8 become U+FFFD.
void print_json(const Json& value);
// A line on standard error. If it cannot be written, the exit status still has to tell.
void complain(std::string_view message);
// That line.
std::string complaint(std::string_view message);

// Text from the region, with every byte that could steer a terminal written as \xNN.
std::string printable(std::string_view text);
std::string base64(std::span<const std::byte> bytes);
// Such as "1 row" or "2 rows".
std::string counted(std::uint64_t count, std::string_view noun);
std::string human_bytes(std::uint64_t bytes);
std::string human_duration(std::chrono::duration<double> duration);

using Cells = std::vector<std::string>;
// One line for each row, with the columns aligned.
std::vector<std::string> align(const std::vector<Cells>& rows);

}  // namespace fablock::cli

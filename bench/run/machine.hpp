// What the benchmark asks of the machine that it runs on.
#pragma once

#include <atomic>
#include <string>

#include "settings.hpp"

namespace fablock::bench {

// All of the whole process.
Duration own_processor_time();
std::uint64_t own_private_bytes();
std::uint64_t own_bytes_written_to_disks();
// From its sockets. wrapped_calls.cpp counts them.
inline std::atomic<std::uint64_t> received_bytes = 0;

// The type of the file system under a folder, as /proc/mounts names it. Empty if there is no such folder.
std::string file_system_of(const std::string& folder);
bool is_in_memory(const std::string& folder);
// How many bytes of rows a run may keep in that folder, leaving most of the room to others.
double spare_bytes_in(const std::string& folder);

}  // namespace fablock::bench

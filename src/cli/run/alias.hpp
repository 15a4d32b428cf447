// The witness and the reaper must be spared by what is sent to every `fablock` process, whether the sender
// goes by name, by command line or by executable. So each of them changes all three.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace fablock::cli {

// Starts this program again in this process, under that name. Children, and blocked and pending signals, stay
// as they are. If the program cannot be started again, the call returns, and only the name and the command
// line have changed. `words` are the last of the program's present arguments.
void restart_as(const char* name, std::span<char* const> words, std::vector<std::string> arguments = {});

// For main(). If restart_as() gave this process that name, this gives the arguments and hides them from `ps`.
std::optional<std::vector<std::string>> restarted_as(const char* name, std::span<char* const> arguments);

}  // namespace fablock::cli

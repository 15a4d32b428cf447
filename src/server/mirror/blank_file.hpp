// A file that has a region's shape and none of its contents, for the other mirrors to fill.
#pragma once

#include "fabric/file/label.hpp"
#include "server/server.hpp"

namespace fablock::detail::server::mirror {

// The id of the region whose server has left its mark beside that path. It is 0 if there is none.
std::uint64_t region_served_at(const std::string& path);

// True if it is missing or empty, or is a region whose label is damaged or whose end is cut off. Fails if it
// is some other file, unless a server's mark shows that the path is no slip.
bool needs_filling(const std::string& path);

// A damaged file is kept as PATH.damaged. The servers of several stripes may call it at once. `add`
// writes whatever else the file must have from the start.
void create_blank_file(
    const word::ServerOptions& options, const Label& label, std::uint64_t table_id,
    const std::function<void(Disk&)>& add = [](Disk&) {});

}  // namespace fablock::detail::server::mirror

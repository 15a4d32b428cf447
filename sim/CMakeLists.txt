find_package(fmt REQUIRED)

# A word server's disk, loop and marks in memory, which its own tests use too.
add_library(fablock_fakes STATIC fake/memory_disk.cpp)
target_link_libraries(fablock_fakes PUBLIC fablock_server)

file(GLOB sources CONFIGURE_DEPENDS *.cpp check/*.cpp net/*.cpp)
add_library(fablock_sim STATIC ${sources})
target_link_libraries(fablock_sim PUBLIC fablock_fakes fmt::fmt)

find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB search_sources CONFIGURE_DEPENDS search/*.cpp)
add_executable(fablock-search ${search_sources})
target_link_libraries(fablock-search PRIVATE fablock_sim CLI11::CLI11 nlohmann_json::nlohmann_json)

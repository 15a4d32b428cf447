find_package(fmt REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp check/*.cpp fake/*.cpp net/*.cpp)
add_library(fablock_sim STATIC ${sources})
target_link_libraries(fablock_sim PUBLIC fablock_server fmt::fmt)

find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB search_sources CONFIGURE_DEPENDS search/*.cpp)
add_executable(fablock-search ${search_sources})
target_link_libraries(fablock-search PRIVATE fablock_sim CLI11::CLI11 nlohmann_json::nlohmann_json)

add_executable(fablock-reclaim-times tools/reclaim_times.cpp)
target_link_libraries(fablock-reclaim-times PRIVATE fablock_sim CLI11::CLI11)

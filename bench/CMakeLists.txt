find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

add_subdirectory(alternatives/columns)
add_subdirectory(alternatives/datasets)
add_subdirectory(rivals)
add_subdirectory(shim)

file(GLOB sources CONFIGURE_DEPENDS load/*.cpp check/*.cpp report/*.cpp run/*.cpp)
add_library(fablock_harness STATIC controls.cpp locks.cpp ${sources})
target_include_directories(fablock_harness PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(fablock_harness PUBLIC fablock_rivals fablock_server fablock_sim fmt::fmt
                      nlohmann_json::nlohmann_json)

add_executable(fablock-bench main.cpp timed_syncs.cpp)
target_link_options(fablock-bench PRIVATE LINKER:--wrap=fdatasync,--wrap=pwritev2)
target_link_libraries(fablock-bench PRIVATE fablock_harness fablock_forking CLI11::CLI11)

add_executable(fablock-reclaim word/reclaim.cpp word/remote_peer.cpp word/stopwatch.cpp
               ${PROJECT_SOURCE_DIR}/tests/server/proxy.cpp)
target_link_libraries(fablock-reclaim PRIVATE fablock_server CLI11::CLI11 fmt::fmt)
add_executable(fablock-scatter word/scatter.cpp)
target_link_libraries(fablock-scatter PRIVATE fablock_internal CLI11::CLI11 fmt::fmt)
add_executable(fablock-client-cost word/client_cost.cpp)
target_link_libraries(fablock-client-cost PRIVATE fablock_server CLI11::CLI11 fmt::fmt)
add_executable(fablock-link-costs word/link_costs.cpp ${PROJECT_SOURCE_DIR}/tests/server/proxy.cpp)
target_link_libraries(fablock-link-costs PRIVATE fablock_sim CLI11::CLI11)
add_subdirectory(command)
add_subdirectory(datasets)
add_subdirectory(growth)
add_subdirectory(valkey)
add_subdirectory(raw)
add_subdirectory(leader)

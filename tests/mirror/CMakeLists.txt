find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(mirror_search STATIC search/client.cpp search/judge.cpp search/losses.cpp search/mover.cpp
                                 search/search.cpp search/stripe.cpp search/world.cpp)
target_link_libraries(mirror_search PUBLIC fablock_sim)
add_executable(fablock-mirror-search search/main.cpp)
target_link_libraries(fablock-mirror-search PRIVATE mirror_search CLI11::CLI11)

fablock_tests(mirror_tests mirror_search nlohmann_json::nlohmann_json)
add_dependencies(mirror_tests fablock_cli)
target_compile_definitions(mirror_tests PRIVATE FABLOCK_COMMAND="$<TARGET_FILE:fablock_cli>")
add_test(NAME MirrorRules.EachHasARemoval COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/remove_rules.py --list)

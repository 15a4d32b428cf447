add_executable(fablock-shim-costs main.cpp)
target_link_libraries(fablock-shim-costs PRIVATE fablock_internal fmt::fmt)

add_executable(fablock-direct-costs direct_costs.cpp)
target_link_libraries(fablock-direct-costs PRIVATE fablock_internal)

add_executable(fablock-shim-costs main.cpp)
target_link_libraries(fablock-shim-costs PRIVATE fablock_internal fmt::fmt)

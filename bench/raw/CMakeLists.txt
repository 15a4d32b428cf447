add_executable(fablock-raw-costs main.cpp)
target_link_libraries(fablock-raw-costs PRIVATE fablock_internal CLI11::CLI11 fmt::fmt)

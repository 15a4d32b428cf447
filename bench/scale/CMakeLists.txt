add_executable(fablock-scale main.cpp)
target_link_libraries(fablock-scale PRIVATE fablock_harness CLI11::CLI11)

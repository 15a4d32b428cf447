add_executable(fablock-loans main.cpp)
target_link_libraries(fablock-loans PRIVATE fablock_internal fablock_sim CLI11::CLI11 fmt::fmt)

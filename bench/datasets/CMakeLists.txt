add_executable(fablock-dataset-costs costs.cpp events.cpp)
target_link_libraries(fablock-dataset-costs PRIVATE fablock_internal CLI11::CLI11 fmt::fmt)

add_executable(fablock-dataset-rate rate.cpp events.cpp)
target_link_libraries(fablock-dataset-rate PRIVATE fablock_harness CLI11::CLI11)

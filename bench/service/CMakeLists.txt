add_library(fablock_service STATIC service.cpp)
target_link_libraries(fablock_service PUBLIC fablock_harness CLI11::CLI11)

add_executable(time-leaders main.cpp)
target_link_libraries(time-leaders PRIVATE fablock_internal)

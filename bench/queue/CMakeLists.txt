add_executable(fablock-queue-costs main.cpp)
target_link_libraries(fablock-queue-costs PRIVATE fablock_internal)

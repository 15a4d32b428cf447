add_executable(time-calls time_calls.cpp)
target_link_libraries(time-calls PRIVATE fablock::fablock)

add_executable(scoped-locks scoped_locks.cpp)
target_link_libraries(scoped-locks PRIVATE fablock::fablock)

add_executable(time-reads time_reads.cpp)
target_link_libraries(time-reads PRIVATE fablock::fablock)

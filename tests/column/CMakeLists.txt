fablock_tests(column_tests fablock_sim fablock_server)
target_sources(column_tests PRIVATE ../server/proxy.cpp)

# These make thousands of simulations, each on one real thread: slow under ThreadSanitizer, with nothing to find.
if(FABLOCK_SANITIZE MATCHES thread)
  set_source_files_properties(catalogue_crash_test.cpp column_crash_test.cpp erase_test.cpp
                              grow_ahead_test.cpp many_creators_test.cpp promise_test.cpp random_test.cpp
                              several_columns_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()

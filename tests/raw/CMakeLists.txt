fablock_tests(raw_tests fablock_sim fablock_server)
target_sources(raw_tests PRIVATE ../server/proxy.cpp)

# These make thousands of simulations, each on one real thread: slow under ThreadSanitizer, with nothing to find.
if(FABLOCK_SANITIZE MATCHES thread)
  set_source_files_properties(peek_race_test.cpp transaction_crash_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()

fablock_example_test(dictionary)

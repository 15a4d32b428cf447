fablock_tests(ways_tests fablock_sim fablock_server fablock_inspect)

# These simulate minutes, on one real thread: slow under ThreadSanitizer, with nothing to find.
if(FABLOCK_SANITIZE MATCHES thread)
  set_source_files_properties(ways_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()

fablock_tests(discipline_tests fablock_sim)

# It makes thousands of simulations, each on one real thread: slow under ThreadSanitizer, with nothing to find.
if(FABLOCK_SANITIZE MATCHES thread)
  set_source_files_properties(calls_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()

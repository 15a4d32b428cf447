fablock_tests(office_tests fablock_sim fablock_inspect)

# It makes hundreds of simulations, each on one real thread: slow under ThreadSanitizer, with nothing to find.
if(FABLOCK_SANITIZE MATCHES thread)
  set_source_files_properties(upkeep_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()

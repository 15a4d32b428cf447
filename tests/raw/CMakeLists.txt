fablock_tests(raw_tests fablock_sim fablock_server)
target_sources(raw_tests PRIVATE ../server/proxy.cpp)

# These make thousands of simulations, each on one real thread: slow under ThreadSanitizer, with nothing to find.
if(FABLOCK_SANITIZE MATCHES thread)
  set_source_files_properties(peek_race_test.cpp transaction_crash_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()

if(FABLOCK_PYTHON AND NOT FABLOCK_SANITIZE)
  add_test(NAME examples.dictionary
           COMMAND Python::Interpreter -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_dictionary.py)
  set(environment PYTHONPATH=set:${PROJECT_BINARY_DIR}/python PATH=path_list_prepend:${PROJECT_BINARY_DIR}/bin
                  FABLOCK_DICTIONARY=set:$<TARGET_FILE:dictionary>)
  set_tests_properties(examples.dictionary PROPERTIES ENVIRONMENT_MODIFICATION "${environment}" PROCESSORS 2 TIMEOUT 900)
endif()

fablock_tests(leader_tests fablock_sim fablock_server)

if(FABLOCK_PYTHON AND NOT FABLOCK_SANITIZE)
  add_test(NAME examples.compactor
           COMMAND Python::Interpreter -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_compactor.py)
  set(environment PYTHONPATH=set:${PROJECT_BINARY_DIR}/python PATH=path_list_prepend:${PROJECT_BINARY_DIR}/bin
                  FABLOCK_COMPACTOR=set:$<TARGET_FILE:compactor>)
  set_tests_properties(examples.compactor PROPERTIES ENVIRONMENT_MODIFICATION "${environment}" PROCESSORS 2 TIMEOUT 900)
endif()

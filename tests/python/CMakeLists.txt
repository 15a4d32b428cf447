if(NOT FABLOCK_PYTHON)
  return()
endif()

set(environment PYTHONPATH=set:${PROJECT_BINARY_DIR}/python PATH=path_list_prepend:${PROJECT_BINARY_DIR}/bin)
set(selection "")

# The interpreter is not built with the sanitizer, so its runtime has to be loaded first.
if(FABLOCK_SANITIZE MATCHES address)
  list(APPEND environment "LD_PRELOAD=set:libasan.so.8 libstdc++.so.6" ASAN_OPTIONS=set:detect_leaks=0)
  set(selection "not forked")  # That sanitizer's allocator can stay locked in the child of a threaded parent.
elseif(FABLOCK_SANITIZE MATCHES thread)
  list(APPEND environment LD_PRELOAD=set:libtsan.so.2)
  set(selection "not forked_workers")  # That sanitizer cannot start threads in the child of a threaded parent.
endif()

file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite IN LISTS suites)
  cmake_path(GET suite STEM name)
  # With the default capture, a sanitizer's report would die with the process.
  add_test(NAME python.${name}
           COMMAND Python::Interpreter -B -m pytest -q -p no:cacheprovider --capture=sys -k "${selection}" ${suite})
  set_tests_properties(python.${name} PROPERTIES ENVIRONMENT_MODIFICATION "${environment}" PROCESSORS 2 TIMEOUT 900)
endforeach()
set_tests_properties(python.test_rebalance PROPERTIES PROCESSORS 6)  # It has six servers and their stewards.

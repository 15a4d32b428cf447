fablock_tests(inspect_tests fablock_inspect)

add_executable(cli_crowd programs/crowd.cpp)
target_link_libraries(cli_crowd PRIVATE fablock_internal)

file(GLOB modules CONFIGURE_DEPENDS test_*.py)
foreach(module IN LISTS modules)
  cmake_path(GET module STEM name)
  add_test(NAME cli.${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${module})
  set_tests_properties(cli.${name} PROPERTIES PROCESSORS 2 TIMEOUT 900
                       ENVIRONMENT "FABLOCK=$<TARGET_FILE:fablock_cli>;FABLOCK_SANITIZE=${FABLOCK_SANITIZE}")
endforeach()

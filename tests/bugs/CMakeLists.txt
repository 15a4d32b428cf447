# The sanitizers' trees leave these out: they watch other processes, many of which are killed or starved on purpose.
if(FABLOCK_SANITIZE OR NOT FABLOCK_PYTHON)
  return()
endif()

add_custom_target(bug_programs)
file(GLOB programs CONFIGURE_DEPENDS programs/*.cpp programs/*.c)
foreach(source IN LISTS programs)
  cmake_path(GET source STEM name)
  if(source MATCHES "\\.cpp$")
    add_executable(bug_${name} ${source})
    target_link_libraries(bug_${name} PRIVATE fablock_internal)
  else()
    add_library(bug_${name} MODULE ${source})
  endif()
  set_target_properties(bug_${name} PROPERTIES OUTPUT_NAME ${name} PREFIX "" SUFFIX ""
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/programs
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/programs)
  add_dependencies(bug_programs bug_${name})
endforeach()

add_executable(bug_static_cut_section programs/cut_section.cpp)
target_link_libraries(bug_static_cut_section PRIVATE fablock_internal -static -fuse-ld=bfd -Wl,--no-warnings)  # Of look-ups that it never makes.
set_target_properties(bug_static_cut_section PROPERTIES OUTPUT_NAME static_cut_section
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/programs)
add_dependencies(bug_programs bug_static_cut_section)

# The C interface as a shared library, for the table of calls to load.
file(CONFIGURE OUTPUT c_interface.cpp CONTENT "")
add_library(bug_c_interface MODULE ${CMAKE_CURRENT_BINARY_DIR}/c_interface.cpp)
target_link_libraries(bug_c_interface PRIVATE -Wl,--whole-archive fablock -Wl,--no-whole-archive)
set_target_properties(bug_c_interface PROPERTIES OUTPUT_NAME c_interface PREFIX "" SUFFIX ""
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/programs)
add_dependencies(bug_programs bug_c_interface)

file(GLOB modules CONFIGURE_DEPENDS test_*.py)
foreach(module IN LISTS modules)
  cmake_path(GET module STEM name)
  add_test(NAME bugs.${name} COMMAND Python::Interpreter -B -m pytest -q -p no:cacheprovider ${module})
  set_tests_properties(bugs.${name} PROPERTIES PROCESSORS 2 TIMEOUT 900 ENVIRONMENT FABLOCK_BUILD=${PROJECT_BINARY_DIR})
  # The first run eight cells at once, and the others six servers or 36 mirrors.
  if(name MATCHES "^test_(call_table_|one_address|usual_stripes)")
    set_tests_properties(bugs.${name} PROPERTIES PROCESSORS 4)
  endif()
endforeach()
# Its real-time thread would stall other tests' peers.
set_tests_properties(bugs.test_neighbours PROPERTIES RUN_SERIAL ON)

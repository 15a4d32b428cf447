fablock_tests(fabric_tests fablock_sim fablock_server)
target_sources(fabric_tests PRIVATE ../server/interleaver.cpp ../server/proxy.cpp)

# For bench/word/count-instructions.
find_package(CLI11 REQUIRED)
add_executable(fablock-client-calls ${PROJECT_SOURCE_DIR}/bench/word/client_calls.cpp)
target_link_libraries(fablock-client-calls PRIVATE fablock_internal CLI11::CLI11)

if(NOT FABLOCK_SANITIZE AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_subdirectory(inspection)
endif()

fablock_tests(fabric_tests fablock_sim fablock_server)
target_sources(fabric_tests PRIVATE ../server/interleaver.cpp ../server/proxy.cpp)

if(NOT FABLOCK_SANITIZE AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_subdirectory(inspection)
endif()
